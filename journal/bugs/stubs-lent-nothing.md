# Damaged stubs lent nothing, and a seal replaced a copy

**How it showed.** Each of three replicas lost another page of one chunk that was in shared files. Every byte was intact twice, and the chunk was lost.

**Cause.** Replicas lent each other a chunk's bytes. Those are sorted across all its entries, so a stub that lacks one entry has none of them.

**Fix.** A stub asks for entries, and a replica lends those whose sectors are intact. The union is written if it matches the chunk's checksum. A replica that meets
damage while it lends now repairs itself too, so a chunk that is written out on one node and a stub on another is whole in two steps.
Test: `a_chunk_is_made_whole_from_stubs_that_have_each_lost_another_entry`.

**Cost.** A new question between nodes, from cluster version 3 on, and one round trip for each chunk.

**A stub and a written-out copy** that were damaged in the same chunk still did not repair each other, since the second lent all its entries or none. It now lends its bytes. The stub takes from them
whatever parses, for the entries that it lacks, and the chunk's checksum judges the result.
Test: `a_damaged_stub_and_a_damaged_chunk_that_is_written_out_repair_each_other`.

**One entry that was damaged on both** was still lost, though each of its bytes was on one of them. That went for two stubs too. A stub now keeps the intact sectors of a damaged entry, and lends them.
It [fills the gaps](../../crates/storage/src/segment/sorted/remnants.rs) from the written-out copy, record by record. A record is found there by the offset and time before it, or else by where the next one begins. That needs neither the index nor a bucket's checksum.
Tests: `a_stub_and_a_chunk_that_have_each_lost_other_bytes_of_one_entry_repair_each_other`, `two_stubs_that_have_each_lost_other_sectors_of_one_entry_repair_each_other`, and 4,000 random cases in `patchwork.rs`.
It changes what a replica lends, within cluster version 3, and costs nothing unless an entry is lost.

**The search took minutes on a large entry,** in the lane of seals and copies. It went over the whole entry for each record: one of 50,000 small records was not done in three minutes. It now reads each record's own bytes,
and [gives up](../../crates/storage/src/segment/sorted/blanks.rs) after a fixed amount of work. Test: `the_largest_entries_are_mended_or_given_up_in_good_time`.
A value can also be made to read as a record with very many headers, every few bytes. Those now count as work, in the search for records too: `values_that_read_as_endless_headers_are_given_up_in_good_time`.
The first records of so long an entry may still be missed, as the end of a later one's offset reads as theirs.

**The search could miss.** Its first form failed 294 of 20,000 random cases with one run of damage in each copy, mostly because zeros parse as records. The second failed 23 of 200,000, and any record that had lost all that it is found by.
It now takes records from the [buckets that pass their checksums](../../crates/storage/src/segment/buckets.rs) as they are. If the chunk still does not match, it tries each record in turn at every place in the other buckets,
as far as its hash belongs there. One record at a time keeps the tries from multiplying. It mends all of those 200,000.
Tests, which fail without it: those seeds, and `a_record_that_has_lost_both_its_ends_and_what_follows_is_found`. An answer that does not help now costs up to three searches instead of two, each bounded as before.

**Left.** It failed 2 of the next 200,000, so places that follow the record's offset and time now come first. Of 121,000 fresh cases it then failed one: `known_issue_even_a_wide_search_can_miss`.
All three had lost the index, without which no bucket can be told to be intact. The search probably spends its work on wrong places. The stub's checksum of an entry can judge a guess, but finds none.

## Two races with a seal

| cause | fix | test |
|---|---|---|
| A seal that was queued behind a copy's last step renamed its segment over the copy. The copy's end had let go of the shared files that the segment needs. | No seal starts while a step of a copy is out. | `a_seal_does_not_replace_a_copy_that_has_just_finished` |
| A repair's step that ran behind a seal wrote to a file that was no longer the partition's, and called the sealed one whole. | The name is checked again when the step is back. | `a_repair_that_runs_behind_a_seal_does_not_call_the_sealed_file_whole` |
