# A part of a file passed for all of it

**How it showed.** `tidelog dump` succeeded for a segment that had lost its first or last records, or all of them. Whoever believed it might delete the last copy, or look for no other.

**Cause.** It succeeded unless it saw a loss, and without a footer it saw only gaps between records.

**Fix.** It succeeds only if a footer shows that it has printed everything. For a segment it prints what there is, and fails. It also says which end is damaged: chunks lie end to end from byte 0,
so bytes before the first that it finds, or after the last, were something else once. No format has changed.

**What cannot be known** is where a segment ended. One that is cut between two chunks is the same in every byte as one that had no more. Its name has only the partition. Its list of chunks was in the write-ahead log, and
it is an orphan because that is lost. Another file of the same number may be another cluster's. A size noted when it became an orphan would come after the damage that made it one. And a count in the file would
not help much, since even an undamaged segment lacks the records that were still in the write-ahead log. So `dump` says from which offset on it cannot tell.

**The same mistake elsewhere.** Two other readers took what they could not read for nothing, just before the file was deleted. Each takes damage on top of a forced seal, a restore or a fork.

| what went wrong | fix | test |
|---|---|---|
| Nothing was set aside of a sealed file whose footer was damaged, and nothing was logged. | Its chunks are found as `dump` finds them. | `a_sealed_file_that_has_lost_its_footer_is_set_aside` |
| One bad bit kept a whole chunk from being set aside. | Its intact buckets are, or a stub's intact entries. | `what_is_intact_of_a_damaged_chunk_is_set_aside` |
| A log that had forked within a damaged last chunk passed for one that had not. | What is intact of the chunk is compared. | `a_fork_in_a_damaged_chunk_is_found_and_damage_alone_is_no_fork` |

`tidelog salvage` does not make it: it goes by the list of chunks, and a log that it cannot read whole counts towards no majority. Nor does a start's replay, which demotes a log that may lack something.

**Tests** of `dump`: `a_segment_that_has_lost_its_first_records_does_not_pass_for_whole`, which was the one expected to fail, its twin for the last records, and `dump_reads_an_object_that_no_cluster_serves`.

**Cost.** `dump` does not succeed for an undamaged segment either. At first it exited with 1, so a script could not tell that from damage, and its user was sent to look for other copies of a file that had lost nothing.
Success would bring the bug back, so it now exits with 3: `dump_tells_an_undamaged_segment_from_a_damaged_one`. An empty segment counts as damaged, since a node writes none.
What was set aside of a damaged file [could include kept records](damage-set-kept-records-aside.md).
A chunk whose index is damaged still gives nothing, since only the index has its records' offsets.

**A second reader** found that the fix had two faults of its own: it [set the kept file aside](a-damaged-footer-set-the-kept-file-aside.md) for a damaged footer, and took
[what was not the chunk's](a-stub-took-another-partitions-entries.md) for a fork. Such a fork stops no node: it is logged, and records are set aside. Nothing in the scripts, the audit or the documents
relies on `dump` succeeding for a segment. The replaced test is as strict: it has the same damage and two more kinds, and asserts the very condition that the command fails on.
Its `!is_whole()` holds for every segment, so it is `lacks_start`, false before the damage and true after, that shows the loss to be noticed.

Another found that the scan [did not use a stub's copies](a-stub-without-its-first-sector-was-not-set-aside.md).
