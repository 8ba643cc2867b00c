# Readers passed a gap in silence

**Found by** a review of bfbccf96, in the documents.

**How it showed.** After a forced seal, or a restore with gaps, a reader that resumed before the lost records went on after them. Only the operator who gave the command had been told.

**Cause.** A reader raises its offsets to each child's start, since a merge's child starts where its longer parent ended. So it took every jump for that kind.

**Fix.** Reads must go on after a loss that an operator has accepted, so it is a warning, with the hashes and offsets. A jump into an only child is a gap, and so is one out of a parent that has no log.
A listing leaves out a parent with nothing to read, so the reader then asks for it by its id, as nodes of every version allow. The end of a read waits up to 2 s for that answer.

**Test.** `a_reader_is_told_that_it_passes_a_partition_that_was_given_up`, `a_reader_is_told_of_a_merges_shorter_parent_only_once_that_is_given_up`, and `a_survivor_that_lagged_is_all_that_is_kept` for `consume`, alone and in a group.
The simulator now fails any run in which a reader is told of a gap though nothing was forced.

**Cost.** A question or two when a reader starts just before a merge's child. A restore that lost nothing leaves a gap too, and is warned of in the same words.

**A tester** then had `consume -n 10` pass a gap unwarned in one run of ten, since it ended before that answer came, and its next run began beyond the gap.
Now records, and a member's commits, wait for the answer as the end does: `a_reader_is_told_of_a_gap_before_it_gets_a_record_beyond_it`. A reader that starts just before a merge's child gets its first record a round trip later.

## What is left

A fetch of Kafka's and a `GetRecords` have records or an error, and nothing else. An error would stop those consumers at a loss that was accepted so that they could go on, or move them by their reset policy.
Nor can it be said just once: Java throws it out of `poll`, and an application that then starts again comes on a new connection with the same request. `test_a_consumer_is_told_that_it_passes_a_gap` is expected to fail for both.
And a reader that starts before a partition which was given up is told nothing once retention has dropped that, until the next one goes. Its records would have expired by then.
