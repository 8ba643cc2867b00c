# A planned stop reordered kafka-python and Java 2.3

**Found by** a tester of a3dea9c8. kafka-python 2.3 on its defaults, which have no producer id, had readings out of order at 26 stops of 27.

**Cause.** When they are hung up on, they put their batches back last first, as a later Java does. Only a client that called itself Java was told to pause, and had its writes stored meanwhile.

**Fix.** [So has](../../crates/kafka/src/produce/plain/moves.rs) any library that a node does not know, if it writes in version 8 or later, or has a `client.id` that one of those two makes up.
Such a client writes as soon as it has dialled, so it is not hung up on until the node ends. One that ignores the pause has its last second's writes left unanswered and unstored, as before.

**Tests.** `test_kafka_python_and_an_old_java_pause_too_and_stay_connected_until_the_node_ends` and `test_one_that_does_not_pause_has_every_write_answered_that_is_stored`.
With the tester's load, kafka-python 2.2, 2.3 and 3.0 and Java 2.3 had none out of order.

**Cost.** A stop waits up to 2 s for such a client that is resting, and takes its whole 3 s if one ignores the pause.

**A tester of that fix** had a client beside it that ignored the pause. The stop then took its whole 3 s, kafka-python's pause ended just before the hang-up, and all that it had saved up was reordered, at 8 stops of 16.
Its pause is now 4.5 s, and the first test demands over four. That load then had none in 22 stops.

## With a `client.id` of their own

kafka-python before 2.3 and Java before 2.4 then send the same requests as KafkaJS and aiokafka. So the guess by `client.id` is gone: every unnamed producer without an id is paused, if it writes in version 6 or later.
librdkafka, franz-go and a Sarama that names itself put their batches back in order, and are not paused. The test is `test_an_old_kafka_python_pauses_though_it_has_a_client_id_of_its_own`.

| six stops, without an id | out of order | longest write | a stop takes |
|---|---|---|---|
| kafka-python 2.2.15, before | 15 of 14,086 | 0.7 s | 0.1 s |
| now | 0 of 14,815 | 1.0 s | 0.5 s |
| KafkaJS, before | 0 of 3,562 | 0.9 s | 0.1 s |
| now | 0 of 3,497 | 1.6 s | 0.5 s |

## What is left

kafka-python before 2.1 never pauses, but by default makes no retries either.
