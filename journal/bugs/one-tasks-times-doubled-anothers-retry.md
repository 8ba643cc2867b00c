# One KafkaJS task's own timestamps doubled another's retry

**Found by** a tester of the fix that keeps contests from breeding, which caused it. Some tasks of one producer gave timestamps and others did not. With lost answers, up to 26 acknowledged records were doubled.

**Cause.** Once a batch had come back with its times unchanged, all the producer's batches were taken to have times of their own. So a retry with new times looked like a new record.

**Fix.** [That is not carried over](../../crates/kafka/src/clients/kafkajs/contests.rs) to any other batch. To leave out only those that are like a refused one was tried first, and still doubled 29.

**Test.** `one_tasks_own_times_do_not_make_anothers_retry_look_new`. **Cost.** A batch whose caller gave its times may wait for one more retry.

That rule and its test have [since been deleted](kafkajs-was-acknowledged-on-a-guess.md).
