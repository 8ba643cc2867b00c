# A flipped bit took gigabytes

**How it showed.** One flip in a shared file took a node with `--memory 128MiB` to 1,460 MiB. In a partition of over 4 GiB it was a panic at every start.

**Cause.** Entries were parsed from shared files unchecked, since the chunk's checksum would judge them. A damaged one could make the chunk longer than its place, and
it was then padded to the next multiple of its own end: twice its offset in the file. The trailer's size of the footer was believed in the same way.

**Fix.** Each sector's checksum and label are checked before its bytes are parsed. A rebuilt chunk is padded to its place and no further. A footer of unusual size is
hashed in pieces before it is held. Replay, followers and salvage now use the parity too, where they used to wait for a repair or give up.

**Test.** `a_flipped_bit_takes_no_more_memory_than_its_chunk`. The mutant for a flipped index is gone, because the sectors' checksums now catch that first.

**Cost.** Reading a stub hashes its bytes once more. An entry that shares a sector with damage that parity cannot undo now counts as damaged itself.

**A second reader** only ran the flip again: a peak of 36 MiB, against 34 without it.
