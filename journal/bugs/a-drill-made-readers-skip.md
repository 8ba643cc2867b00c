# A drill made readers skip records in the real restore

**Found by** a tester. A reader met a trial restore from a copy of the store, and passed its jump. The operator then salvaged, and restored for real. That cluster took the reader's place, and it never got the ten records that only this had kept.

**Cause.** Any offset that a restore had jumped over was taken for "past the parent", whichever history it was from.

**Fix.** In a restored cluster, a reader or member fails with `OtherRestore` if its place is less than 2^39 below its partition's start, and over 2^39 beyond the end of that one's only parent: [`strays.rs`](../../crates/client/src/machine/read/strays.rs).
A restore jumps 2^40 beyond the clock's floor, so only another restore's places are there. Those of a forced seal that the store never heard of are further down, and stay valid.

**Tests.** `a_place_in_a_drill_is_an_error_in_the_real_restore`, and `every_place_in_a_restored_clusters_own_past_is_valid`.

**Cost.** One more lookup, for a reader that is just below a jump in a restored cluster. A reader gets the error even if the drill had kept as much as the real restore, since nothing says what it had.
So does one in a restored cluster that goes back to a backup twice, or to one from before a forced seal, if its place is in the jump that was given up.

## What is left

- The floor rises by 2^39 in a day and a half. An older drill's place is just like one after a lost forced seal: `known_issue_a_place_in_a_drill_of_days_before_is_accepted`. Only a token that named its history could tell.
- Nothing is checked once the parent has expired, or below cluster version 3, where two restores can start at the same offset. Kafka's and Kinesis's consumers are not checked, nor release 0.2's readers.

**A tester** then had a reader's own place refused. One that stopped within a batch put every hash at that batch's offset, even those of another partition, which had jumped further.
They now stay where they were: `a_place_within_a_batch_puts_no_other_hash_in_its_jump`. An earlier build's `consume` can still leave such a place, which is then refused.
