# Damaged stubs lent nothing, and a seal replaced a copy

**How it showed.** Each of three replicas lost another page of one chunk that was in shared files. Every byte was intact twice, and the chunk was lost.

**Cause.** Replicas lent each other a chunk's bytes. Those are sorted across all its entries, so a stub that lacks one entry has none of them.

**Fix.** A stub asks for entries, and a replica lends those whose sectors are intact. The union is written if it matches the chunk's checksum. A replica that meets
damage while it lends now repairs itself too, so a chunk that is written out on one node and a stub on another is whole in two steps.
Test: `a_chunk_is_made_whole_from_stubs_that_have_each_lost_another_entry`.

**Cost.** A new question between nodes, from cluster version 3 on, and one round trip for each chunk.

**Left.** If only two copies are left, one a stub and one written out, and both are damaged in the same chunk, it is not repaired.
A second reader confirmed that: `known_issue_a_damaged_stub_and_a_damaged_chunk_that_is_written_out_do_not_repair_each_other`.

## Two races with a seal

| cause | fix | test |
|---|---|---|
| A seal that was queued behind a copy's last step renamed its segment over the copy. The copy's end had let go of the shared files that the segment needs. | No seal starts while a step of a copy is out. | `a_seal_does_not_replace_a_copy_that_has_just_finished` |
| A repair's step that ran behind a seal wrote to a file that was no longer the partition's, and called the sealed one whole. | The name is checked again when the step is back. | `a_repair_that_runs_behind_a_seal_does_not_call_the_sealed_file_whole` |
