# Transactions over partitions that move

Streams and Flink bill in exactly-once mode, and both died at the start. Only the chosen options were built.

## How a reader learns a record's fate

| option | |
|---|---|
| children inherit all aborted ranges | The table grows for ever in a topic without retention, and a lost table shows aborted records |
| readers always read ahead to the marker | A transaction that outgrows the buffer is read twice, and Kinesis keeps no state between calls |
| **records carry their transaction's id, a slot lists its latest aborts, and a scout finds older markers** | Bounded, and the log alone is enough |

A marker is a record, so pages, parcels and objects carry it with no code of their own. The gateway filters for Kafka's consumers too.

## How a slot knows that a write is allowed

Kafka's broker asks the coordinator. Here the coordinator opens the transaction in each slot before it answers, so a write costs no call, and none can open a transaction that
the coordinator does not know. Each notice carries its shard's oldest unfinished id, by which slots forget ended transactions without a clock.
Requests have [tickets](kafka-groups.md), since our own calls repeat, and a late `EndTxn` would end the next transaction.

## What was run

- Five scenarios, with power cuts at each step of a split and a merge, rivals, timeouts, late copies, the object store and a forced seal.
- Streams and Flink, once each, with every node and three workers killed, and reshards. Every key's totals were exact through Java, librdkafka, a native reader and Kinesis.
- A chain of Java, librdkafka and franz-go under the same faults. **It stalled in four of six runs.**

In the three stalls that were traced, librdkafka 2.16 had found its new transaction coordinator and had its `AddOffsetsToTxn` answered, or stood at the same call. It never returned from
`send_offsets_to_transaction`, and its handle of the dead broker stayed "terminating". It seems to keep that broker as the group's cached coordinator after the metadata has dropped it.
That was not tried against Apache Kafka. A first guess, that franz-go kept dialling the dead node, was wrong: it had nothing to copy.
We leave a dead broker out at once, to end librdkafka's pause before a redial. Now a node that has served a client's transactions [never does](../crates/kafka/src/transactions/forwarding.rs), and shows that id at another's address.
The chain then passed six runs. In a seventh, franz-go failed for good with `unknown broker` when its coordinator left the list, so it is shown such ids too. Four more passed, with each node down for 7 s.
A node that has not met the client still drops it. To do this for every librdkafka would let producers without an id overtake themselves.

One `kafka-producer-perf-test` sent 1.5 million records of 100 bytes to 16 slots, alternately without transactions and with one every 100 ms. It reached 489, 571 and 757 thousand a second without,
and 478, 644 and 731 with. That was a development build on a busy machine, with its data in memory, so the noise exceeds the difference, and real disks will cost more.
A transaction waits for three commits in turn beyond its writes: two to add slots, and one to decide.

Since the fixes below, the chain has passed six runs of six, and Streams and Flink one each. Four runs of [the independent checker](promise-checks.md), with late and repeated requests in three, found nothing wrong in 1,030 commits and 594 aborts.

## A loss can tear a transaction

A forced seal or a restore takes one slot's part of a committed transaction, and leaves the others. Native readers logged a gap. Kafka's and Kinesis's were told nothing.

| option | |
|---|---|
| hide the surviving part too | Nothing says which transactions were in the lost records, and their other parts may have been read long ago |
| stop a consumer at a jump in a slot that has a ledger | A restore often loses all of a slot's records, and the ledger with them. Each new consumer would stop there for ever, as Streams would whenever it loads a changelog |
| stop every `read_committed` consumer at any jump | That is librdkafka's default, so it would stop topics that never had a transaction |
| **the map notes a topic before its first transaction, and a loss closes it to all readers until an operator accepts that** | Chosen. It is one test where nodes supply records, so it covers every API, and no node can serve an heir without knowing of its loss |

The first design also tore transactions that had lost nothing. An heir aborted whatever its ledger had open, and a new history dropped all staged offsets.
But a commit is answered before its markers are written, so one that waited for a dead partition was aborted there and committed elsewhere. Moving a cluster's folders did the same, with no operator asked.
Now a jump only fences the transaction, and its coordinator still ends it. One that the coordinator has finished or forgotten is aborted by a floor, which each shard spreads to all slots and groups after a loss.

## librdkafka's hang, from its source

`rd_kafka_coord_req_fsm` takes the group's coordinator from a cache, which keeps a broker's handle after Metadata has dropped it. It waits for that handle to connect, and runs again only when some connection opens or closes.
Then it asks for the coordinator anew. No list of brokers can prevent that once a node is removed, and a test that removes the coordinator's node hung for eight minutes, in a call with a timeout of 50 s.
So a node [hangs up](../crates/kafka/src/transactions/waking.rs) on a librdkafka whose offsets do not follow its `AddOffsetsToTxn` within a second.

franz-go does find a new coordinator by itself. Its `unknown broker` is a race: `AddPartitionsToTxn` looks its broker up twice, and a failure of the second is final. We found nothing for a server to do but keep the broker listed, and now every node that takes its transactional writes does.

## The libraries' own tests

These ran against three local nodes: those of librdkafka 2.17 (a0b50d36) with `--kafka-auto-create 4`, and those of franz-go 1.22.3 with 50,000 records. They found three bugs that ours had not.

- 0098 [stopped the cluster](bugs/a-deleted-topic-stopped-its-coordinators.md).
- 0061 and 0103: librdkafka never committed past a slot's last marker, so its group always seemed to lag. We gave it a control batch without a record, which it passes but does not count. It now gets a marker.
- 0081: a group of the consumer protocol was listed as `classic` once its last member had left.

| tests | result |
|---|---|
| librdkafka's transactions (0061, 0098, 0103 in both group protocols, 0129) and compaction (0077) | pass |
| its groups with `group.protocol=consumer`: 0018, 0030, 0033, 0050, 0056, 0089, 0091, 0102, 0118, 0122, 0153 | pass |
| 0113, likewise | passes, but for `k_add_partition`, since a topic's slots are fixed. It skips its case with Java under this protocol |
| 0045, likewise | fails where it expects a name and a pattern to be assigned in two steps. We assign both at once. Its later cases were not reached |
| 0081's `DeleteRecords`, `DescribeConfigs`, `ListConsumerGroups`, `DeleteGroups` | pass |
| its three tests of a group's offsets | fail, since they commit a made-up leader epoch and get the topic's back. They pass with that one comparison taken out |
| its `AlterConfigs` and `IncrementalAlterConfigs` | fail where they change a broker's config, which is refused. The topic's is changed |
| its `DescribeConsumerGroups` | The descriptions pass. It then fails to delete its groups, having waited 6 s for sessions of 6 s to end |
| its `ListOffsets` and `CreateTopics` | fail, on the search for the latest timestamp and on a manual assignment of replicas. Neither is served |
| franz-go's `TestTxnEtl`, `TestGroupETL` and `TestGroupSimple`, in every variant of both protocols | pass |
| its `Test848RegexBrokerResolves` and `TestConsumeRegex` | read their topics, and then fail for want of a topic `__consumer_offsets` |
| its `TestIssue…` | pass, but for one that needs records of 5 MiB |

franz-go's module has no test of compaction or of these admin calls that uses a broker, and librdkafka has no `DescribeLogDirs`.

## What transactions of 100 ms cost

One `kafka-producer-perf-test` sent 4 million records of 100 bytes to 16 slots, alternately without and with transactions. It shared three cores with three nodes of a release build, on a machine of 32 cores whose load was about 75.

| data | thousand records a second, without | with | cost |
|---|---|---|---|
| on a shared disk | 265, 291, 250 | 207, 225, 197 | 22%, 23%, 21% |
| in memory | 306, 316, 264 | 264, 258, 266 | 14%, 18%, none |

**So the aim of a tenth is missed there,** and no quiet machine has been tried. A producer drains its pipeline at each commit, and then waits for three commits in turn. On that disk each took 4 ms: a lone write took 6 to 9 ms, and a lone transaction 19 to 20.
The nodes used 11 to 31% more processor time, though no function of transactions is among a profile's first fourteen. We take that to be smaller entries, since without transactions the producer kept 0.8 s of records queued.
One of the three commits could overlap the writes, if a slot held a batch until its transaction's notice came. That was not built.

Without transactions, their code had 0.12% of the samples in a profile of writing and reading 2 million records. Such a topic gets no ledger, marker or entry in the map.
