# A planned stop doubled the records of Kafka's producers

**Found by** a review: ten librdkafka producers on their defaults had 40 records doubled in six stops.

**Cause.** The node took Produce requests until it exited, and did not answer the last of them.

**Fix.** Once it has handed over, or a second before its time is up, it refuses new ones with `NOT_LEADER_OR_FOLLOWER`, and runs until those that it has begun are answered.

**Test.** `test_a_node_that_is_told_to_stop_answers_every_write_that_it_stores`.

**Cost.** A stop takes one commit longer, and the whole 3 s if a write is waiting for a partition without a majority. That write is then in doubt, as after a kill.
