# A stub without its first sector was not set aside

**Found by** reading. A sealed file lost its footer and the first sector of one stub. 1,800 of its 2,000 records were set aside before it was deleted, though the other 200 were intact in the shared files.

**Cause.** A stub has a copy in each of the next few sectors, but their checksum holds only for the place where the chunk begins. Without a footer nothing gave that place, and the scan tried each copy only at its own.

**Fix.** At the start of a sector, the scan tries each place within a page before it, back to the end of what it found last. `dump`, the check of the kept file's digest and the search of orphans use the same scan.

**Test:** `a_stub_that_has_lost_its_first_sector_is_set_aside_from_a_file_without_its_footer`, which failed before.

**Cost.** Up to 4,096 short checksums for a sector that is of no chunk, and begins as a stub might. No format has changed.

**A damaged stub that began less than a page after another** still gave nothing, since a stub did not say where its chunk ends. From version 3 on it does: `a_damaged_stub_is_found_less_than_a_page_after_another`. Only tests make such small stubs.

**A stub that had lost its whole page** still gave nothing. Another replica repairs it, so that matters only in the last copy.
Copies in a second page were built, and passed that test. But a flood's chunks can have only a few entries, so 4 KiB more for each is felt on narrow disks.
`a_node_dies_while_a_fleet_floods_a_few_partitions` then failed at its first seed, with a wait of 5.04 s, and it was undone. Its entries are now [found without it](a-lost-stub-lost-its-chunk.md).

**A second reader** found no fault. `any_sectors_lost_with_the_footer_cost_no_chunk_that_has_a_copy_of_its_stub` takes 40 files with chunks of uneven sizes, and puts zeros or noise over the first one to six sectors of every stub.
All records are set aside and no others, and none is if the file is the kept one.
