# librdkafka called a healthy slot unknown for five minutes

**Found by** a tester. After one stop or kill, about one in twenty clients that only ask where slots end failed every call, until their next refresh. **It is open.**

**Cause.** librdkafka drops a broker that an answer to Metadata leaves out, even one that names no topic. If a topic in its cache still has that leader, it takes that for a lasting error, and does not ask (`rd_kafka_topic_partition_list_get_leaders`).
A consumer or a producer of the topic does ask. Kafka lists a dead broker for longer, and so shows it less.

**Tried.** Its first question on a connection was told of the entry nodes that had ended too. With the node back after 3 s, none of 90 clients was stuck, where 6 had been.
But it does not ask while it cannot dial a leader either. With the node gone for good, 37 were stuck for the half minute watched, where 10 had been. So that was taken out.
A second attempt answered its question about no topic with every topic, while one of its entry nodes was lost. None of 72 clients was then stuck after a kill.
But the expected failure stayed, since that client asks about another topic, and a credential for one stream is shown no list. And each new connection of every librdkafka would wait for the metadata group, just when that may be electing a leader, and be sent all the slots there are.
That risks every producer's failover to spare a monitor an error, so it was not kept.
A short `topic.metadata.refresh.interval.ms` should bound the wait, and was not tried.

**Test.** `test_librdkafka_finds_a_slots_end_when_its_leader_has_gone` is expected to fail. It also shows that asking for the topic's metadata ends it.
