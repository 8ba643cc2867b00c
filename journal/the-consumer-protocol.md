# Kafka's consumer protocol, when requests come twice or late

Java's next major version defaults to KIP-848, which we refused. It is now a [second membership](../crates/groups/src/kafka/consumers/mod.rs) beside the classic one, with the same offsets, rights and room.
Kafka's rules assume that a coordinator sees each heartbeat once. [Ours does not](kafka-groups.md), so four of them changed. These are reasons, and the alternatives were not built.

| Kafka | here | why |
|---|---|---|
| Any heartbeat of the member's epoch counts | Each has a stamp, and only a later one does anything | A late copy that lists no slots would release one that its member is reading. A copy could also give a slot in an answer that nobody reads, and then nobody would say that it was released |
| Every member's epoch follows the group's, and only the last two are accepted | It rises only when the member's own slots change, and any since its join is accepted | Two lost answers would fence a healthy member. Nor does a join make 1,200 others retry their commits |
| A commit must have the present epoch | It may have any since the member last released a slot | That is all that the fence is for |
| The coordinator watches the topics | The member's node resolves its names and pattern after each heartbeat, and logs any change | A shard has no map, and a pattern must match only what the member may read. A first assignment takes one more heartbeat, 250 ms later |

A change of topics is a step of its own, which moves targets and no slots. Our first sketch sent a second heartbeat for it. That could take back a slot that the first had given, with only the second answer reaching the client, which would then have nothing to acknowledge.

The assignment is worked out as the entry is applied, and is not logged. That keeps entries small, but freezes both assignors: a better one needs a new variant.

Every heartbeat still goes through the log, as classic ones do. Groups convert only while empty, since converting live would have the coordinator read and write the classic protocol's assignments.

## What was run

A model of clients with late, repeated and unanswered heartbeats, on 300 seeds, and four scenarios with killed coordinators and frozen members. Half of the random search's Kafka groups now use this protocol.
Java 4.4, librdkafka 2.16 and franz-go 1.22 each read every record once, while members came and went and each node was killed. Eighteen edge cases were compared with Apache Kafka, and differ only in epochs and the interval.
[The libraries' own tests](transactions.md#the-libraries-own-tests) were run too. No group of over twenty members was.
