# A stub took another partition's entries

**How it showed.** With another folder's shared files beside its own, `dump` gave 1,600 of another partition's records for a sealed file of 2,000, and called it whole. With them in place of its own,
a log was said to have forked, and what is set aside was read in the same way. It takes entries of the same size at the same place, as under a steady load.

**Cause.** A stub has only places and sizes, and a folder that has lost its id numbers its shared files afresh. Reads check the rebuilt chunk against its checksum. These readers did not.

**Fix.** The write that an entry is part of names its partition, and that is now checked. If there is a footer, `dump` also takes the entries that make the chunk's checksum. Otherwise an entry that two files could give counts as missing.
In the same way, a chunk left over from earlier was taken for what remained of a damaged one in its place, and so for a fork. Only one that begins where the damaged one did counts now.

**Tests,** all of which failed before: `a_dump_has_no_records_of_another_partition`, `a_dump_has_no_records_of_another_clusters_partition_of_the_same_number`,
`another_partitions_shared_files_are_no_fork_and_are_not_set_aside` and `an_earlier_chunk_in_the_place_of_a_damaged_one_is_no_fork`.

**Cost.** These readers read each entry's whole write. No format has changed.

**Another cluster's partition of the same number** still passed, if there was no checksum of the chunk and the right shared file was gone. From version 3 on a stub has a checksum of each entry's block.
One for the whole chunk would say nothing once an entry is lost. They have two bytes each, so that 64 entries still fit in a sector. So a file that fails one gives that stub nothing at all.
Tests, which fail without it: `a_segment_tells_its_own_shared_files_from_another_clusters` and `another_clusters_shared_files_are_no_fork`.
It costs a change of format, and one more hash of each block. A chunk of over about 70 entries is now written out, where it took about 100.

**Still open.** A stub from before version 3 has none, and release 0.2 must be able to read what is written until then: `known_issue_a_segment_from_before_version_3_takes_another_clusters_shared_files`.
Such a segment names neither its node nor its cluster, so it is the same in every byte as one of the other cluster's with those sizes would be. No reader can tell.

**A second reader** damaged 222 logs and sealed files at random, with and without stubs and footers. Each time, as many records beyond the kept ending were set aside as before this fix and
[the footer's](a-damaged-footer-set-the-kept-file-aside.md), and they included all that `dump` could find there. By reading only, neither fix hides a true fork.

**A second reader** found no fault in the stubs' checksums. On real processes, release 0.2 read all that this build had left in stubs below version 3, and this build read a file with both kinds.
The tests of lost sectors, footers and entries had all moved to version 3, which left the old stubs untried. They now run at both versions.
