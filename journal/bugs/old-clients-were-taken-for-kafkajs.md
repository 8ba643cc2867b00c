# aiokafka, kafka-python 2.2 and Java 2.3 were taken for KafkaJS

**Found by** a tester of a3dea9c8. An idempotent producer's heartbeats failed as probably stored, after a planned stop, or with no fault if they had no key. They were not stored.
aiokafka never raises its epoch, so all its later records for that slot failed too.

**Cause.** Their requests have KafkaJS's versions, and they do not name themselves where they write. So they got its doubts, though they keep their numbers, slots and times at a retry.

**Fix.** They are [given epoch 1](../../crates/kafka/src/software.rs) with their id, as a Sarama that does not name itself is, and so are judged by its rules. Those differ from any client's only in what they make of a number that is used twice, of a new epoch, and of a gap, which fails at once.
aiokafka and Java are known by the timeout for transactions that they ask with, and kafka-python by the `client.id` that it makes up.

**Test.** `test_other_old_clients_are_not_refused_a_heartbeat_that_kafkajs_would_be`. The tester's script had none fail in either form.

**Cost.** None to them. A KafkaJS that is given such an id, or that timeout, would be taken for one of them.

## What is left

A kafka-python 2.2 with a `client.id` of its own, and librdkafka before 1.4. The first asks for its id with the same bytes as KafkaJS, on a connection that may have said nothing else. That form of the test is expected to fail.
