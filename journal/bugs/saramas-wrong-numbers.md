# Sarama 1.45's wrong numbers lost, doubled and reordered records

**Found by** the audit, which saw records out of order at a kill, and by a tester of 4e9716c8, who saw equal records given one offset, and others stored twice.

**Cause.** From its source, and the wire. After a retry it sends the records that it has held back as number 0. At each failure it raises its epoch, and sends older records under that, with their old numbers.

- We told it to retry a batch that left a gap. Later records filled the gap, and the retry was stored behind them.
- Equal records of one millisecond, both number 0, were taken for one. So were any equal ones on a new connection.
- A retry that began a later epoch was known only if it was the latest batch, and whole.

**Fix.** A gap fails its batch at once, as in Kafka. A number that the connection has had already is refused. With new times, number 0 or a raised epoch is never called saved.
A batch that begins an epoch is compared by its first record, with up to eight that began earlier ones.

**Tests.** `test_sarama_is_not_left_to_retry_a_batch_that_later_records_would_pass`, `test_equal_records_that_sarama_sends_as_number_zero_are_not_given_one_offset`, and
`a_restampers_number_zero_proves_nothing_and_its_retry_is_known_in_a_new_epoch_however_it_is_cut`. Sixteen producers had three records out of order in 14 kills and pauses before, and none in 25 after.

**Cost.** Any Sarama has more sends fail after a lost answer, once it has raised its epoch.

## From the middle of a batch

With 937 lost answers and 496 late requests among 8,128 records, two were still doubled and two out of order. One came from the middle of a stored batch, as number 0 of a later epoch.

**Fix.** If an unanswered number 0 had several records, any batch that begins an epoch behind it fails as probably stored. `test_a_record_from_the_middle_of_a_batch_that_sarama_sends_as_number_zero_is_stored_once` was expected to fail.
In one run of each build, with about 3,200 lost answers among 27,000 records, two were doubled before and none after.

**Cost.** Up to 16 batches of any Sarama's fail in such a slot. In those runs 57% of the sends failed before, and 58% after.

## What is left

Three records were out of order in the first of those runs, and four in the second. It sends a record that it has held back as number 0 of a new epoch, ahead of older ones that it is still retrying with new times.
A sound Sarama sends the same bytes for records that were made in that order, so no node can tell. To fail all that follows a raised epoch would stop either for good, and to refuse it an id would leave it with retries that always double.

A stored record can also keep its old number under a new epoch, where that happens to be next. A sound Sarama sends the same for an equal reading. To fail that would raise the epoch again, and so fail a steady value at that number in every epoch.
`test_a_record_that_sarama_sends_again_with_its_old_number_under_a_new_epoch_is_stored_once` is expected to fail.

A tester suspected that a jump in the offsets, which sets a row's last five batches aside, makes an old number 0 count as unanswered again. By reading it does, for 15 minutes, so a few more batches that begin an epoch may fail. None is called stored by it.
It was left, since replicas work a row out from the log, and those of two builds would differ.
