# Damaged stubs lent nothing, and a seal replaced a copy

**How it showed.** Each of three replicas lost another page of one chunk that was in shared files. Every byte was intact twice, and the chunk was lost.

**Cause.** Replicas lent each other a chunk's bytes. Those are sorted across all its entries, so a stub that lacks one entry has none of them.

**Fix.** A stub asks for entries, and a replica lends those whose sectors are intact. The union is written if it matches the chunk's checksum. A replica that meets
damage while it lends now repairs itself too, so a chunk that is written out on one node and a stub on another is whole in two steps.
Test: `a_chunk_is_made_whole_from_stubs_that_have_each_lost_another_entry`.

**Cost.** A new question between nodes, from cluster version 3 on, and one round trip for each chunk.

**A stub and a written-out copy** that were damaged in the same chunk still did not repair each other, since the second lent all its entries or none. It now lends its bytes. The stub takes from them
whatever parses, for the entries that it lacks, and the chunk's checksum judges the result. Without the chunk's index, buckets are found by their checksums.
Test: `a_damaged_stub_and_a_damaged_chunk_that_is_written_out_repair_each_other`.

**Left.** An entry is lost once the stub has lost some of it, and the other copy has too: a record of it, or the table up to its line. Damage that takes the index together with
a bucket hides the buckets after it. Some of those bytes may still be on one disk or the other, and nothing pieces them together:
`known_issue_a_stub_and_a_chunk_that_have_each_lost_other_bytes_of_one_entry_do_not_repair_each_other`.

## Two races with a seal

| cause | fix | test |
|---|---|---|
| A seal that was queued behind a copy's last step renamed its segment over the copy. The copy's end had let go of the shared files that the segment needs. | No seal starts while a step of a copy is out. | `a_seal_does_not_replace_a_copy_that_has_just_finished` |
| A repair's step that ran behind a seal wrote to a file that was no longer the partition's, and called the sealed one whole. | The name is checked again when the step is back. | `a_repair_that_runs_behind_a_seal_does_not_call_the_sealed_file_whole` |
