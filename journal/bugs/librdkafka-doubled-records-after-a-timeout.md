# librdkafka doubled hundreds of records after a timeout

**Found by** an outside tester, and reproduced on bfbccf96 in eight runs of eight. Apache Kafka 4.4.0 doubles them too, in four of four.

**How it showed.** After an outage longer than `message.timeout.ms`, hundreds of an idempotent producer's acknowledged records were stored twice.

**Cause.** When a stored batch's first records time out, librdkafka raises its epoch and sends the rest again, cut into other batches. A slot knew only whole batches.

**Fix.** A row has a mark of each batch's last record, and the span of its times. A batch that begins within a stored one either has that record or lies within that span.
So [the rules](../../crates/replica/src/slots/row/rules.rs) store only what follows the last such record, and answer "probably stored". To read the log instead would need a right that a producer lacks, and a parent's files.
Nothing that was answered on the same connection is doubted, or equal records would fail with no fault. But with `socket.max.fails=0` librdkafka ignores an answer and stays, so its records are trusted only for half a second.

**A rule is gone.** A gateway used to tell the slot of a batch that it had timed out, and that was then acknowledged under the new epoch. The batches behind it could be cut anew, and were doubled.

**Tests.** `no_record_is_stored_again_under_a_new_epoch_however_the_batches_are_cut`, `records_that_are_cut_anew_for_a_new_epoch_are_stored_once` and `test_the_tail_of_a_batch_whose_first_records_timed_out_is_not_stored_again`.

**Cost.** Such a batch is reported as failed though it is stored, now even if its node had timed it out. A producer that gives all its records one time can have 16 batches fail so, when it raises its epoch on a new connection.

## What is left

With `socket.max.fails=0` and a timeout under half a second, records can still be doubled. The node sees the same when the answer was heard, another batch was refused, and the next epoch begins with an equal reading of the same millisecond.
To doubt that would fail new records with no fault. `test_a_young_batch_that_librdkafka_gives_up_without_hanging_up_is_stored_once` is expected to fail.
