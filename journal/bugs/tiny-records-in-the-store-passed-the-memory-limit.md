# Tiny records on their way to the object store took nodes past `--memory`

**Found by** a review of bfbccf96. Eight partitions of 8-byte records were archived, and nodes with a limit of 256 MiB reached 447.

**Cause.** An object's chunks were cut by bytes alone, so one could have over a million records. To encode or decode it takes 80 bytes for each.

**Fix.** [A chunk](../../crates/storage/src/object/export.rs) also ends beyond 131,072 records.

**Test.** `a_chunk_of_tiny_records_ends_long_before_its_bytes_would_end_it`.

**Cost.** Objects of records under 128 bytes have more chunks. Those that were written before are as they were, and take as much to read.

**A second tester** found that a salvage could then not put back an earlier build's object, which must be the very same bytes. It now tries both ways of cutting, and uploads only one that fits. `an_earlier_builds_object_of_tiny_records_can_be_made_again` tests the cut. The whole case needs both builds, and was run by hand.
