# Over 64 of KafkaJS's sends waited to be retried, and all were stored again

**Found by** a tester of 4e9716c8. 200 tasks shared a producer, and each send had a record for two topics. One topic was made again, and 200 acknowledged records of the other were stored two or three times.

**Cause.** Each request stored one batch and failed for the other. A row sets 64 batches aside, and dropped the oldest in silence, whose retry came first.

**Fix.** A connection tells KafkaJS to retry at most 16 stored batches for a slot. Any more fail for good, as probably stored, and a row drops those first.
And nothing of a request is stored if the gateway knows that one of its topics is missing.
To have the slot refuse a 65th was rejected: batches that were given up stay aside, so it would refuse for ever.

**Test.** `test_kafkajs_is_not_told_to_retry_more_stored_batches_than_a_slot_remembers`. In the tester's script every record is now there once, and one send failed.

**Cost.** Such sends fail, where they waited.

## Over several connections

**Found by** a tester, by reading. That bound was each connection's own, so four together could still push out a batch whose retry was due. And 64 that had been given up left no room for one that might come a second time.

**Fix.** Each kind has its own 64. And a row that has displaced 48 in two minutes takes no other, so that the refusal ends by itself.

**Tests.** `a_row_displaces_no_more_batches_than_it_can_remember_until_their_retries` and `nor_do_batches_that_were_given_up_push_out_one_that_may_come_a_second_time`.

**Cost.** Such a producer gets `KAFKA_STORAGE_ERROR` in that slot for up to two minutes.

**A tester of that fix** shut a slot with no fault. A producer connected for each send, and 49 sends each had a good record and one that was too large. The good ones were stored, and no later connection knew that their sends had failed for good.
Now, but for a producer's first connection, nothing is stored of a request that has such a record: `test_sends_that_fail_for_good_do_not_shut_a_slot_to_a_kafkajs_that_connects_for_each`.
