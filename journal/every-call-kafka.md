# Every Kafka call: late, at a stale node, and in a topic that is made again

This is from reading each handler, but for the tests that are named. Three rules hold for all calls:

- **A hang-up drops what is pending.** Only LeaveGroup goes on.
- **A node that is cut off closes its port** after half a second, and one that has not joined a cluster answers no Metadata.
- **A node knows a topic as it was about a second ago,** unless the table says *afresh*, which asks the metadata group.

*Refused* means for a second after a pause of over 15 s, with an error that is retried, though librdkafka's admin client reports `NOT_CONTROLLER` to its caller: [`test_departures.py`](../tests/kafka-clients/test_departures.py).
Kafka's calls have no id. So one that something else holds up, without its hang-up, is carried out when it comes, as in Kafka. That is marked *held*. [Later work](late-requests.md) has ended most of those cases, and has today's table.

| call | a copy comes late | its node is cut off, or has just started | its topic is made again |
|---|---|---|---|
| Produce | Refused. Held, it is known by its numbers, or stored again if it has none | Batches without an id are given up | [Its own rules](../docs/internals/kafka-internals.md#idempotent-producers) |
| InitProducerId | An id goes unused | A spare id, or a wait | The same |
| Fetch | It only reads | Only committed records. An end is confirmed or -1, and so is "beyond the end" | Fenced by its epoch, or out of range once: [`test_made_again.py`](../tests/kafka-clients/test_made_again.py). [Some clients can still skip](bugs/a-consumer-read-on-in-a-topic-made-again.md#leader-epochs) |
| ListOffsets | It only reads | An end is confirmed. The earliest may be one that has just expired, and the fetch says so | One stream from start to end, whose epoch is in the answer |
| OffsetForLeaderEpoch | It only reads | A node that is behind fences the client, which asks again. At worst it repeats the new topic's first records | Zero |
| Metadata, DescribeCluster, FindCoordinator | They only read | The node's own view, which clients take for a hint. A list of all topics waits, and is never empty for want of an answer | Another id and epoch |
| CreateTopics | Refused. Held, it can bring back a deleted topic, empty | The metadata group decides | "It exists" |
| DeleteTopics | Refused. Held, it deletes the namesake, unless it names an id | Afresh | It deletes only the id that it looked up |
| IncrementalAlterConfigs | Refused. Held, it can undo a later change of the same config | Afresh | It is of whichever topic has the name when it is carried out |
| DescribeConfigs | It only reads | Afresh | The new topic's |
| CreatePartitions, ConsumerGroupHeartbeat | Always refused | | |
| JoinGroup | It costs a rebalance. A new member that is gone is expelled by its session | Every answer has been through the coordinator's log | Members keep their group |
| SyncGroup, Heartbeat | They name a member and a generation | The same | |
| LeaveGroup | It names a member. By an instance alone, it costs that one's successor a rebalance | The same | |
| OffsetCommit | A later connection's [ticket](bugs/an-older-commit-undid-a-newer-one.md) wins. A connection's first is refused. Held, that one can undo a later commit, unless it names an old generation | The same | Refused by its epoch. Without one it is taken for the new topic's |
| OffsetFetch | It only reads | The same, and each topic is confirmed | None |
| OffsetDelete, DeleteGroups | Refused. Held, they delete what has been committed since, unless the group has members | The same | They name no offset, and so mean the same |
| DescribeGroups | It only reads | The same | |
| ListGroups | It only reads | Every shard answers, or it fails. [A client that may not know the lister gets an error](bugs/three-wrong-answers-to-kafkas-administrators.md) | |
| ApiVersions, SASL | They change only their connection | A revoked credential is refused once the node has heard | |
