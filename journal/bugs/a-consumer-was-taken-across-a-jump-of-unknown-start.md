# A consumer was taken across a jump of unknown start without a word

**Found by** a review of bfbccf96's known issues. [The first attempt](kafka-consumers-never-reached-the-end-after-a-restore.md#what-has-no-fix) weighed only silence and "out of range".

**Cause.** If a slot's last record before a jump had expired or was unreadable, the jump is taken to begin at zero. A consumer that had missed records then looked like one that had read them all, and both were served.

**Fix.** Both get `POLICY_VIOLATION`, which is true of both and moves neither, and the node logs why. That is for an offset above zero, in a jump that begins at zero, where retention has deleted what came before.
Its operator moves it to the earliest offset, which is then 0. It gets all that is kept, and repeats nothing.

**Test.** `a_consumer_is_stopped_if_records_may_have_expired_before_a_restore_from_version_2`, which replaces an expected failure.

**Cost.** A consumer that had missed nothing must be moved by hand too. So must one that had read a slot whose every record was then lost, if it comes back after retention has passed the jump.

[Most of those no longer are](a-restore-stopped-a-group-that-had-missed-nothing.md).

**Left.** A consumer at offset 0 cannot be told from one that begins at the earliest. And a jump does not say whether its start is exact, so one that begins at an older ancestor's end is trusted.
Both would need a flag in each stored jump. `known_issue_a_consumer_at_zero_is_not_told_of_records_that_expired_before_a_restore_from_version_2` shows the first.
A flag would not be enough. Zero is the earliest offset there, so to stop a consumer at it would stop every new one. To raise the earliest would send Sarama to the end without a word, since it checks its commit against that.
Such a consumer gets all that is kept, and misses only what no longer exists.

A second reader agrees about zero. Where only an older end is known, the same holds for a consumer at just that end: it is told nothing, and misses only what has expired.
For one beyond that end, a flag in each stored jump is left to try. It takes a restore from a store without tables, which only release 0.2 writes.

To stop a consumer at zero was then built, and tried on a restore of a real store of release 0.2. A new kcat from the beginning got `POLICY_VIOLATION` and none of the 20 new records, so it was undone. The flag was not built.

## Only an older end is known

That needed no flag. An heir has an older end only if it has gone on without a later ancestor, and it knows that while it gathers. It now takes the jumps of those hashes to begin at zero, so the refusal above covers them.
It is not only release 0.2's stores that lead here, as was thought: any missing object that an operator goes on without does.

**Cost.** A consumer of such a slot that has missed nothing is stopped too, if it rests before the jump until retention has passed it.

**Test.** `a_consumer_is_stopped_if_it_may_have_missed_records_of_an_object_that_the_heir_did_not_read`. The consumer at zero is now listed as a limit.
