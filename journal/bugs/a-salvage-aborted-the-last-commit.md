# A salvage aborted the last committed transaction

**Found by** a search on real processes for 41 records that a reader had once skipped in a compacted topic after a disaster.
Kafka and native readers, quick and slow, ran through six restores, six salvages and six returns to a backup, with a round of compaction every few seconds. Half of the runs used transactions.
No reader missed a record that the final log had, or got a key's records out of order. So that skip was not repeated, and it is not known whether this was its cause.

**How it showed.** In one run, every node was killed just after a commit was confirmed. All folders were salvaged, and yet the last transaction's keys had no values.

**Cause.** A commit is confirmed once its coordinator has saved it, before the slots have their markers. A salvage took only groups' offsets from the coordinators' logs.

**Fix.** From version 5, a folder's list has each shard's unfinished commits. The restore takes those of the best log, if it has a majority of that shard's logs intact, and [puts them in the map](a-restore-did-not-list-undecided-records.md#the-map-keeps-the-commit).

**Cost.** A salvage replays each coordinator's log once more, and its list has a new form at version 5.

**Test:** `test_a_salvage_keeps_a_commit_that_its_slot_had_not_heard_of`.

**An independent test** of that fix had aborted records read. A backup that was salvaged with `--restored` counted towards the majority, so a deposed leader's unconfirmed commits won.
Only intact logs count now: `test_backups_do_not_vouch_for_a_commit`.

## What is left

A transaction with a group's offsets is left out, and can be torn as before. Its offsets may only have been staged, and a restore drops those. To commit its records then would have the job write them twice.
`test_a_salvage_keeps_a_last_commit_that_has_a_groups_offsets` is expected to fail.
