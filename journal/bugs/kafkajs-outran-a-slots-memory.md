# Over 64 of KafkaJS's sends waited to be retried, and all were stored again

**Found by** a tester of 4e9716c8. 200 tasks shared a producer, and each send had a record for two topics. One topic was made again, and 200 acknowledged records of the other were stored two or three times.

**Cause.** Each request stored one batch and failed for the other. A row sets 64 batches aside, and dropped the oldest in silence, whose retry came first.

**Fix.** A connection tells KafkaJS to retry at most 16 stored batches for a slot. Any more fail for good, as probably stored, and a row drops those first.
And nothing of a request is stored if the gateway knows that one of its topics is missing.
To have the slot refuse a 65th was rejected: batches that were given up stay aside, so it would refuse for ever.

**Test.** `test_kafkajs_is_not_told_to_retry_more_stored_batches_than_a_slot_remembers`. In the tester's script every record is now there once, and one send failed.

**Cost.** Such sends fail, where they waited.
