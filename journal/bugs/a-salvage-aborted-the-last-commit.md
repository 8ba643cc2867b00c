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

Another had them read after two of three salvages were withdrawn. Those nodes then aborted the transactions, but their first lists still counted.
A list now counts only if its node has not run since, as for partitions' logs: `test_withdrawn_salvages_do_not_vouch_for_a_commit`.

A third found the price of that: no copy of a folder is intact, so a salvage of copies hid a commit that was seconds old.
A commit now also counts if a log has written down that it is committed: `test_a_salvage_of_copies_keeps_the_commits_that_their_logs_are_sure_of`.

## Transactions with offsets

The first fix left these out, since their offsets may only have been staged, and a restore dropped those.
A list now has each shard's staged offsets too, and the restore commits those whose transactions the map has. A transaction counts only if an intact majority of each of its groups' shards is salvaged, since the offsets might otherwise be missing.
**Test:** `test_a_salvage_keeps_a_last_commit_that_has_a_groups_offsets`.

## What is left

With no intact majority, a commit at the end of a log may be a deposed leader's, which the others have aborted. The disks are the same either way, so it is not kept. Below version 5 a list has no place for commits.
`test_a_salvage_of_one_intact_folder_keeps_the_last_commit` is expected to fail.

All this has since been replaced: [a catalogue is a cut](../catalogues-are-cuts.md).
