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

## The node's own file was still disowned in one case

`a_lost_start_costs_no_write_ahead_file_of_the_run_before_or_after` failed once its blocks were packed, and it was pinned to flat ones. The kind of block was a wrong guess.
The test tried every third length of log. With every length it fails on packed blocks at 52 entries, and on flat ones at 27.

There the start of release 0.2 is the last write in its file, and the writes in the next file need nothing before it. With zeros in its place, that file "needs earlier writes of which there is no trace",
which is another rule for a stranger. That rule came first, so the file became an orphan, and the log was demoted without its last two entries.
The rule now gives way to the refusal if just one write is missing. The test tries every length, on both kinds of block.
