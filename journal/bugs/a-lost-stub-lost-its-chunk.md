# A stub that lost its whole page lost its chunk

**How it showed.** 4 KiB of a partition's last copy were zeroed, and up to 256 KiB of records were gone for readers, `dump`, a salvage and what is set aside. Every byte of them was intact in the shared files,
until compaction passed over the place and let those go.

**Cause.** Only the stub said where its entries were, and all its copies are in one page. [A second page](a-stub-without-its-first-sector-was-not-set-aside.md) had been tried, and cost too much on narrow disks.

**Fix.** Each write in a shared file names its logs, and each entry has its index. So the files can be [gone through](../../crates/storage/src/wal/directory.rs) for the last entry that was written at each of the chunk's indexes,
and the chunk's checksum judges the result. No format changes, so it serves release 0.2's files too. It is [done](../../crates/storage/src/segment/finder.rs) only for a chunk that has neither a stub nor an index:

| by | when |
|---|---|
| a repair | once the other holders have failed, or there are none. It reads one file in a step, at the pace of a check, and is tried again ever more rarely |
| compaction | before it lets go of the files |
| setting aside, a comparison, an upload, a salvage, `dump` | at once |
| a survivor of a forced seal | in a job, once its replay has fallen short |

Without a footer there is no checksum. `dump` then finds the entry that has the first record after the gap, and goes back from it by the term that each entry gives for the one before. That is exact.
If no such entry is there, it goes on from the last record before the gap, as far as the shared files show entries to be committed.

**Tests.** `a_sole_replica_finds_the_chunks_whose_stubs_it_has_lost`, [`lost_stubs.rs`](../../crates/storage/tests/lost_stubs.rs), and `a_stub_that_has_lost_its_whole_page_is_set_aside_from_a_file_without_its_footer`, which was expected to fail.

**Cost.** Nothing is written for it. A search may read every shared file since the partition's first, and keeps about 100 bytes for each of its entries. A forced seal waits for a survivor's search.

**Limits.** Each takes further damage. A write that its parity cannot put right gives none of its entries. Without a footer, a file whose every chunk is lost gives nothing, since no record shows which entries are its own.
For an orphan, the shared files between those of its intact stubs are kept, but not those that only a lost last stub needs.

**A changed test.** `a_segment_that_has_lost_its_last_records_does_not_pass_for_whole` demanded that the records were missing from the dump. With shared files it now demands that they are there, and still that the segment is called damaged.

## A second reading

It found two faults. Each of the tests below was seen to fail before its fix, except the two of the job, which came with it.

- **`dump` gave records that were never saved.** What replaces an entry need not be in a shared file: a large one goes straight to the segment. With that chunk damaged, the gap was filled with the replaced entries.
  A last gap was filled with an unsaved tail. Now an entry is taken only if a write of the same node shows a commit at or past it, in a term that the entry leads up to.
  See `a_dump_does_not_fill_a_gap_with_entries_that_large_ones_replaced` and `a_dump_does_not_fill_the_last_gap_with_entries_that_were_not_saved`.
  So a dump may lack a last saved entry whose commit is in no shared file, and it then calls the file damaged. The same rule was tried for setting aside, and lost such an entry. That therefore still takes the unproven ones, as it does any tail.
- **A survivor searched on its loop,** through as much as every shared file of the node, while its other partitions waited. A job does that now, and the replay reads only what it has found.
  See `a_survivors_replay_leaves_the_search_to_a_job` and `a_survivor_has_a_job_find_the_chunks_whose_stubs_it_has_lost`. The replay of the partition's own log is on the loop, as before.

All that is served or salvaged passes the chunk's checksum. One shared file of another cluster among a node's own did not get past that, or into a dump (`one_shared_file_of_another_cluster_does_not_fill_the_gap`).
`an_orphan_keeps_the_shared_files_that_only_its_lost_stub_needs` is the test that was missing. An orphan's lost first stub is sure of only one earlier file.

**A reader of those two fixes** found no fault. That was by reading, and by running their tests. No new case was played.

- The commit index of an append never passes the entry before it, whose term it is filed under. So it cannot vouch for an entry that was replaced.
- A log has one search, whose end always wakes the partition. A log that replaces it begins unsearched. So the forced seal cannot wait for ever, unless the disk hangs.
- The replay before the search already tries a stub's copies, so a log without shared files loses nothing by having no search.
