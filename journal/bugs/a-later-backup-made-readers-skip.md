# A later backup made readers skip its records

**Found by** a tester. Monday's backup was put back, and a reader passed its jump. Then Tuesday's was found and put back. The reader resumed with no error, and never got Tuesday's records.

**Cause.** Its place was in the second jump, just where that of a reader is which has read all of a lost history. A cluster keeps its name through a backup, so [the name in a checkpoint](a-drill-made-readers-skip.md) does not help.
To refuse every such place would stop all readers after a second try with the same backup.

**Fix.** A reader remembers [where its last gap began](../../crates/protocol/src/gap_starts.rs), for one hash of each partition, and its checkpoints carry that. Before such a hash jumps again, it lists the lineage from there.
If this cluster has records in that gap, it fails. A member does the same with a place that its sink gives it. A group's own commits go back with the backup.

**Test.** `a_reader_does_not_skip_what_only_the_second_of_two_backups_has`. `a_reader_goes_on_when_a_restored_cluster_has_gone_back_to_a_backup_twice` is the other side.

**Cost.** The token of a reader that has passed a gap is about twice as long, and earlier builds read it as before. One more lookup at each later gap, which needs the store if the last one is in a page of the map.

**A tester** then had a sink stopped with no backup at all. Half of its hashes were past a jump and half were not, and a gap was noted for one that was, among its records.
Now only a hash that jumps itself has one noted: `a_hash_that_is_already_past_a_gap_does_not_have_one_noted_among_its_records`.

## What is left

- If the second backup has split the partition, only the child with the one hash is looked at: `known_issue_a_reader_skips_what_a_second_backup_has_only_in_one_child_of_a_split`.
  Left to try: find that hash's partition at the gap's start first, and ask for all of its range.
- A checkpoint that an earlier build has taken or passed on says nothing of gaps, nor does one that `group describe` prints.
- Only the last gap counts, so a forced seal between the two backups hides the first for its hashes. So does a second backup that has a jump of its own before its further records.
- Partitions narrower than a thousandth of the hashes are only sampled.
