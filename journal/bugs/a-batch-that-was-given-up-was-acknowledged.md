# A batch that was given up was acknowledged

**Found by** [a second reader](a-restore-left-a-gap-that-nobody-had-accepted.md). A Kafka batch was stored, and its answer was lost. Its partition was sealed, lost every copy and was given up. The retry then got the old offset.

**Cause.** A descendant that notes such a gap marked its keys, but not its producers' rows.

**Fix.** The same entry marks the slots too, and so does an heir whose ancestor had yet to note the gap. A slot remembers the offset that it had reached, and fails a repeat from below that with `UNKNOWN_SERVER_ERROR`.
A batch that is older than a row's last five has no known offset, and was called stored too, also for producers without an id. So each row counts its numbers since the gap, in four bytes that were padding.

**Tests,** in `gaps.rs`: `a_late_retry_of_a_batch_that_was_given_up_is_not_acknowledged`, which was expected to fail before, and the same through a child and through an heir.
`a_row_knows_which_numbers_came_before_a_gap_however_many_follow` has the count. The simulator's producers take that error only in a slot that has such a gap, and only for a batch that was once stored.

**Cost.** A number in version 3's slots, and one in its rows. Nothing says which of a slot's offsets the lost partition had. So a retry of any batch from before the gap was noted fails, though it may be in the log, just as a key's resend is `unknown`.

**A second reader** saw the child's test fail without the fix, and added that mutant. The simulator's producers had become too lenient, and hid [a new bug](a-batch-from-after-a-gap-was-told-that-it-had-failed.md).
