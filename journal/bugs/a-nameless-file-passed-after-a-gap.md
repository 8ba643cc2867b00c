# Another node's file of release 0.2 passed for ours after a gap

**Found by** a review of bfbccf96, which judged that [the known issue](foreign-files-passed-for-ours.md) had a fix left.

**How it showed.** Below version 3, a `wal-N` that release 0.2 had written elsewhere was put in a node's folder. Its numbers followed ours after a small gap. The node dropped its own logs and took up the other's.

**Cause.** The gap could be the lost start of release 0.2 on this node, after a rollback. To disown the file then lost saved records, so it was believed.

**Fix.** Neither is guessed. The start is refused, with nothing changed, and names the file. An operator moves it away, or starts release 0.2 once more, which writes the node's id again.
And the first start after release 0.2 has every log written afresh within a few seconds, where that took up to eight minutes. No nameless file is needed after that, so none has to be remembered by a checksum.

**Tests.** `an_old_builds_write_ahead_file_after_a_small_gap_stops_the_start_until_it_is_moved_away`, which was the expected failure, and `the_files_that_an_old_build_wrote_are_soon_done_without`.

**Cost.** A needless stop if a node was rolled back, the write of that start is destroyed, and this build then starts. One checkpoint of each log at the upgrade.

## What has no fix

A file whose numbers fit among those that release 0.2 wrote here, and that was put there before those seconds, has the bytes that the node could have written itself.
