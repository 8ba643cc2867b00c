# What Kafka's requests ask of a broker

**The problem.** A broker's address came to lead to a second cluster that had a topic of the same name. Java 4.4 saved 200 of 300 records there, and was told that all was well. On Kafka all 300 were in their own cluster.
tidelog offered version 5 of `ApiVersions`, and never read its `ClusterId` (KIP-1242). To offer a version is to promise what its fields ask.
The comparison with a real broker had not shown it, since it covers every version, but only the fields that a case sets.

## The cluster's id

| option | result |
|---|---|
| Offer only version 4 | Not built. It is honest, and loses the same records |
| Check the cluster and the node, as Kafka does | Not built. A node that is down is shown at another's address, so every failover would send clients back to their seeds |
| Refuse every other cluster's id | Not built. After a restore, clients would go back to seeds that may be gone |
| Accept this cluster's id, and that of each which it has replaced by a real restore | Chosen. A drill refuses the original's clients |

Kafka checks only after SASL. Here it is checked before too, since a drill has the original's keys, and some clients ask only then.
A client that names no cluster cannot be helped, here or in Kafka. Nor can one whose bootstrap address is the one that leads astray.

## Every other field

Each field of each version that is offered was listed from the schemas in Kafka 4.4.0's jar, and looked for in its handler. Where it was not read, Kafka's source said what a broker does with it.
Fields that only name a request's subject, or carry its data, are left out. **Bold** is what this changed.

| request | versions | fields that are heeded | fields that were not, and what is done now |
|---|---|---|---|
| `ApiVersions` | 0-5 | the software's name | **`ClusterId`: refused if it is another's.** `NodeId`: see above |
| `Produce` | 3-12 | `Acks`, `TimeoutMs`, `TransactionalId`, the batch's attributes | A batch's leader epoch and base offset, which Kafka overwrites too. zstd below version 7 is stored, where Kafka refuses it |
| `Fetch` | 4-12 | the waits and sizes, `IsolationLevel`, `CurrentLeaderEpoch`, `RackId`, the session, which is declined. zstd is sent only from version 10 | **`LastFetchedEpoch`: a namesake's is fenced,** where the fetch could skip records. `ReplicaId` and `LogStartOffset` are a follower's, which is served as a consumer and gets no more. `ClusterId` is read only by Kafka's controllers |
| `ListOffsets` | 1-6 | `IsolationLevel`, a later `CurrentLeaderEpoch`. Later versions' special timestamps are refused | `ReplicaId`, as above. An earlier epoch is answered with the present one |
| `OffsetForLeaderEpoch` | 2-4 | both epochs | `ReplicaId`, as above |
| `Metadata` | 0-13 | topic ids, `AllowAutoTopicCreation`, the rights | |
| `DescribeCluster` | 0-2 | `EndpointType`, the rights | **`IncludeFencedBrokers`: nodes that cannot be used are listed as fenced** |
| `FindCoordinator` | 0-6 | `KeyType`. A share group's is refused | |
| `JoinGroup`, `Heartbeat`, `LeaveGroup` | 0-9, 0-4, 0-5 | both timeouts, the instance, the generation, the protocols | `Reason` is only for a log |
| `SyncGroup` | 0-5 | the generation, the instance | `ProtocolType` and `ProtocolName` check what the generation already fixes. The answer names both, and the client compares them |
| `ConsumerGroupHeartbeat` | 0-1 | all | The rack, the assignor and the timeout count only at a join. They are a consumer's configs, so no later beat changes them |
| `OffsetCommit` | 2-9 | the member, the instance, `CommittedLeaderEpoch`, the metadata | `RetentionTimeMs`, up to version 4. Offsets are kept for longer than any that it asks. KafkaJS and older Sarama need those versions |
| `OffsetFetch` | 1-9 | `RequireStable` | **`MemberId` and `MemberEpoch`: a stranger, or an epoch that its member has not had, is refused.** An earlier epoch passes, as it does for a commit |
| `InitProducerId` | 0-5 | the timeout, and the former id of a transactional producer | Another producer's former id, as in Kafka |
| `AddPartitionsToTxn`, `AddOffsetsToTxn`, `EndTxn` | 0-3, 0-4, 0-4 | all. The versions of KIP-890's second protocol are not offered | |
| `TxnOffsetCommit` | 0-4 | the member, the generation, the instance | **`CommittedLeaderEpoch`: a namesake's offset is refused** where `OffsetCommit` would not store it |
| `CreateTopics`, `CreatePartitions` | 2-7, 0-3 | `ValidateOnly`, the counts, the configs. Assignments and more partitions are refused | `TimeoutMs`. The answer comes when the work is done, or after 8 s with an error that is retried |
| `DeleteTopics`, `DeleteRecords` | 1-6, 0-2 | topic ids, the offset -1 | `TimeoutMs`, the same |
| `AlterConfigs`, `IncrementalAlterConfigs` | 0-2, 0-1 | `ValidateOnly`, all four operations. Other resources are refused | |
| `DescribeConfigs` | 1-4 | the keys | `IncludeSynonyms` and `IncludeDocumentation` get none, since brokers have no configs |
| `ListGroups`, `ListTransactions` | 0-5, 0-1 | every filter | |
| `DescribeGroups`, `ConsumerGroupDescribe` | 0-6, 0-1 | the rights | |
| `DeleteGroups`, `OffsetDelete`, `DescribeLogDirs`, `DescribeProducers`, `DescribeTransactions`, SASL's two | | They name only their subjects | |

No version had to be withdrawn. That was weighed for `OffsetFetch` 9, but a client that is set to a version of Kafka sends it unasked.
A member is checked by a commit of nothing. To describe the group for that would cost its whole size for each member at each rebalance.

## Topic configs

| config | what Kafka does | here |
|---|---|---|
| `retention.ms`, `min.compaction.lag.ms`, `max.compaction.lag.ms` | goes by the records' timestamps | heeded, by when they were saved. A backfill is kept for longer than in Kafka, and a record from the future for less long |
| `retention.bytes` | limits each partition's stored bytes | heeded for the topic as a whole, as [the manual says](../docs/kafka.md#topics) |
| `cleanup.policy`, `delete.retention.ms`, `min.cleanable.dirty.ratio`, `segment.ms`, `segment.bytes` | compacts and rolls | heeded |
| `max.message.bytes`, `message.timestamp.before.max.ms`, `message.timestamp.after.max.ms` | refuses a batch | heeded where set |
| `message.timestamp.type` | `LogAppendTime` replaces the times | that value is refused |
| `min.insync.replicas` | refuses writes with fewer replicas | a majority always has each write, and more is refused |
| `flush.ms`, `flush.messages` | syncs at least so often | every write is synced |
| `unclean.leader.election.enable` | `true` allows a leader that lacks records | it allows, and does not demand. That takes `force-seal` here |
| `compression.type` | stores and sends batches in that codec | ignored. A fetch is uncompressed, or between zones in a codec that its client reads |
| `file.delete.delay.ms`, `index.interval.bytes`, `segment.index.bytes`, `segment.jitter.ms`, `preallocate` | tunes its files | ignored, and no client can tell |

**Tests.** `test_meaning_another.py`, and the comparison's cases `another cluster`, `a stranger` and `no epoch of its own`.
