# Rot in a write-ahead file or a snapshot waited for a start

**How it showed.** Only a start reads those files. A quiet node could keep a rotten one for months, with all that it held still in memory. If most replicas did, a restart of them all lost it.

**Fix.** Every four minutes, whatever was in the write-ahead log four minutes before is checkpointed again, as it is when a file is deleted. That is simpler than reading it, and bounds the age of
what a start needs just as well. A busy log has moved on by itself. At the same times each snapshot that stands in for entries is compared with memory, and a copy that differs is written again.
A partition's snapshot is not, since it can be made again from the entries.

**Tests.** `rot_in_a_write_ahead_file_is_not_left_for_a_start` and `rot_in_a_snapshot_is_not_left_for_a_start`.

**Cost.** An idle node writes its logs' tails about every eight minutes, where it wrote nothing. Rot of the last eight minutes is still found only by a start, and so is rot in the first two sectors of a write-ahead file, which looks like a
write that was lost. The node then catches up from the others.
