# What a node's partitions share

A node works on many partitions in one turn, and reuses memory between them. [One shared list](bugs/a-live-reader-got-another-partitions-records.md) gave a reader another stream's records.
The rule since then: **what is handed on names its owner, the receiver checks that, and no list that several owners fill outlives the call that filled it.** Reusing memory is fine if it is empty whenever it changes hands.

Every shared buffer on a record's path, and every pair of begin and finish, was read against that rule.

| what | how its owner is known | found |
|---|---|---|
| replicas' effects | It was whoever emptied the list | **The bug.** Each call now returns its own |
| `advance` and `finish_advancing` | The caller kept the partition's id beside the effects | Sound. The id is now inside a token, and a replica stops the node if it is given another's |
| blocks being packed | The task is kept in its own leader's appender. An applied entry takes a block only if index and term match | Sound. Other replicas' effects run meanwhile, and none of those changes another replica |
| a feed's fresh blocks | By the feed that they were put in | Nothing checked it. Each block now names its partition, and a push compares that with the reader's |
| parcels made ahead | The task is kept in its feed. A parcel is sent only if its reader's whole order is unchanged | Sound. The order now has the partition too |
| a parcel on the wire | By the subscription's id. The reader drops other hashes, and checks offsets | Unchanged. A partition in each parcel would only repeat what the node has just checked, and would change a format |
| reads for readers that are behind | By connection and subscription id | [**A second bug**](bugs/a-read-went-to-a-later-subscription.md), for a client that uses an id twice |
| tickets for the store | One counter for reads, counts, searches and tables | Sound |
| the parts of a parcel, and its compressed form | Cleared before each is made, and borrowed until it is copied | Sound |
| the intake and its slab | A buffer for each partition, carved off the slab. `Writes` names its partition, and the leader checks each batch's stream and hashes | Sound |
| bundles being made | Each thread's columns are filled and cleared in one call, with no early return. Every part names its partition. A request that bypasses a bundle seals it first | Sound |
| bundles being opened | Each waits with its own link. A malformed one gives no message at all, and its buffer is dropped. Later requests queue behind it | Sound |
| tasks on worker threads | Each owns its input, and has a cell of its own for its result | Sound |
| large sends to peers | The job takes its connection's id and outbox, and is joined in the same call | Sound |
| the node's own queue of effects | Each names its caller, or has a request that names its partition | Sound |
| the write-ahead queue | Each op names its log. Writes are numbered, and become durable in order | Sound |
| group shards' orders | A list for each shard. A proposal is made and carried out in one turn of that shard. Only answers wait for the next, and they name their calls | Sound |
| unpacking in readers, and clients' spare buffers | Cleared when they are taken or given back | Sound |

This is from reading. What runs these paths under faults is the random search, whose seeds [lower a busy node's thresholds](../docs/internals/simulator.md) and run tasks as late as they can.
