# A later backup made readers skip its records

**Found by** a tester. Monday's backup was put back, and a reader passed its jump. Then Tuesday's was found and put back. The reader resumed with no error, and never got Tuesday's records.

**Cause.** Its place was in the second jump, just where that of a reader is which has read all of a lost history. A cluster keeps its name through a backup, so [the name in a checkpoint](a-drill-made-readers-skip.md) does not help.
To refuse every such place would stop all readers after a second try with the same backup.

**Fix.** A reader remembers where its last gap began, for one hash of each partition, and its checkpoints carry that. Before such a hash jumps again, it lists the lineage from there.
If this cluster has records in that gap, it fails. A member does the same with a place that its sink gives it. A group's own commits go back with the backup.

**Test.** `a_reader_does_not_skip_what_only_the_second_of_two_backups_has`. `a_reader_goes_on_when_a_restored_cluster_has_gone_back_to_a_backup_twice` is the other side.

**Cost.** The token of a reader that has passed a gap is about twice as long, and earlier builds read it as before. One more lookup at each later gap, which needs the store if the last one is in a page of the map.

**A tester** then had a sink stopped with no backup at all. Half of its hashes were past a jump and half were not, and a gap was noted for one that was, among its records.
Now only a hash that jumps itself has one noted: `a_hash_that_is_already_past_a_gap_does_not_have_one_noted_among_its_records`.

## A second backup that had split the partition

**Found by** that tester too. Only the child with the one hash was looked at.

**Fix.** If this cluster has never had the gap that the reader passed, the reader asks which partition the hash was in just before it. It then looks at all of that partition's hashes which have jumped too, and have no gap of their own noted.
A reader that had gone on into the children before the first loss jumps from a different offset in each, and now notes each.

**A tester** then had a reader refused when one backup was put back twice. The partition before an empty one is wider than it, and its neighbour's first hashes lie below the one that stands for them.
Those between two points of the grid are now left out: `a_reader_goes_on_when_a_backup_with_an_empty_child_is_put_back_twice`.

**Tests.** `a_reader_does_not_skip_what_a_second_backup_has_only_in_one_child_of_a_split`, `a_reader_that_had_gone_on_into_a_split_is_refused_only_if_it_would_skip` and `a_reader_goes_on_if_a_second_backup_has_a_split_and_no_more_records`.

**Cost.** Two more lookups, only after a second loss that has undone the first one's jump.

That tester also had a reader skip which was past the jump in only one of two partitions that the second backup had merged. Their child was listed for the other's hashes, and was taken for the next of both.
What ends below a hash's place is now passed over: `a_reader_that_is_past_a_jump_only_in_part_does_not_skip_a_second_backups_merged_child`.

## What is left

That design kept only the last gap, sampled one hash of each partition, and could lose the gap inside a reader's first batch beyond it. All three came of hiding it in edges that release 0.2 ignored.
[A checkpoint now lists its gaps](../a-checkpoint-carries-its-history.md), and the questions about siblings are gone.
