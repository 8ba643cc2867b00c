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
| setting aside, a comparison, an upload, a salvage, a survivor of a forced seal, `dump` | at once |

Without a footer there is no checksum. `dump` then finds the entry that has the first record after the gap, and goes back from it by the term that each entry gives for the one before. That is exact.
If no such entry is there, it goes on from the last record before the gap. Those records may not have been saved, as at the end of any segment. The file is still called damaged.

**Tests.** `a_sole_replica_finds_the_chunks_whose_stubs_it_has_lost`, [`lost_stubs.rs`](../../crates/storage/tests/lost_stubs.rs), and `a_stub_that_has_lost_its_whole_page_is_set_aside_from_a_file_without_its_footer`, which was expected to fail.

**Cost.** Nothing is written for it. A search may read every shared file since the partition's first, and keeps about 100 bytes for each of its entries. A survivor of a forced seal does that on its loop, like the rest of its replay.

**Limits.** Each takes further damage. A write that its parity cannot put right gives none of its entries. Without a footer, a file whose every chunk is lost gives nothing, since no record shows which entries are its own.
For an orphan, the shared files between those of its intact stubs are kept, but not those that only a lost last stub needs.

**A changed test.** `a_segment_that_has_lost_its_last_records_does_not_pass_for_whole` demanded that the records were missing from the dump. With shared files it now demands that they are there, and still that the segment is called damaged.
