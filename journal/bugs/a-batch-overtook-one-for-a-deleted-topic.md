# A batch overtook one that was on its way to a deleted topic

**Found by** an outside tester, and reproduced on bfbccf96 in seven runs of seven. Apache Kafka 4.4.0 was right in all of 186 tries.

**How it showed.** After a topic was made again, librdkafka reported records as delivered that were never stored.

**Cause.** A producer's first batch went to the deleted topic, by a cached name, and its second to the new one. That takes any first number from an older producer, unless the batch says that it follows another.
But each stream had its own queue, and only a failure was noted by name. librdkafka takes a later batch's ack for an earlier one's too.

**Fix.** [Unsettled batches are counted by name and slot](../../crates/client/src/machine/slots/holes.rs) as well. To wait for the cache would only have narrowed the race.

**Test.** `a_batch_follows_one_that_waits_for_a_deleted_topic_of_the_same_name`.

**Cost.** A look in one more table for each idempotent batch.
