# A stub took another partition's entries

**How it showed.** With another folder's shared files beside its own, `dump` gave 1,600 of another partition's records for a sealed file of 2,000, and called it whole. With them in place of its own,
a log was said to have forked, and what is set aside was read in the same way. It takes entries of the same size at the same place, as under a steady load.

**Cause.** A stub has only places and sizes, and a folder that has lost its id numbers its shared files afresh. Reads check the rebuilt chunk against its checksum. These readers did not.

**Fix.** The write that an entry is part of names its partition, and that is now checked. If there is a footer, `dump` also takes the entries that make the chunk's checksum. Otherwise an entry that two files could give counts as missing.
In the same way, a chunk left over from earlier was taken for what remained of a damaged one in its place, and so for a fork. Only one that begins where the damaged one did counts now.

**Tests,** all of which failed before: `a_dump_has_no_records_of_another_partition`, `a_dump_has_no_records_of_another_clusters_partition_of_the_same_number`,
`another_partitions_shared_files_are_no_fork_and_are_not_set_aside` and `an_earlier_chunk_in_the_place_of_a_damaged_one_is_no_fork`.

**Cost.** These readers read each entry's whole write. No format has changed.

**Still open.** Without the chunk's checksum, and with the right shared file gone, another cluster's partition of the same number passes: `known_issue_a_segment_without_its_shared_files_takes_another_clusters`.
So does an entry whose write is damaged elsewhere beyond repair. A segment names neither its node nor its cluster, so it would take a checksum in the stub, which is a new format and no help for files that exist.

**A second reader** damaged 222 logs and sealed files at random, with and without stubs and footers. Each time, as many records beyond the kept ending were set aside as before this fix and
[the footer's](a-damaged-footer-set-the-kept-file-aside.md), and they included all that `dump` could find there. By reading only, neither fix hides a true fork.
