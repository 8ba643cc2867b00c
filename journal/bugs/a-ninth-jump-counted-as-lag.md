# A ninth jump counted as lag

**Found by** an independent test of the operator's tools. Release 0.3 has it too.

**How it shows.** The folders were moved nine times while a slot was quiet. A group that had read everything then had a lag of 150 trillion.

**Cause.** A slot remembers eight jumps, and the lag leaves out only those.

**Fix.** Slot offsets jump only where native ones do, and the lineage has those. For a commit far below a slot's oldest remembered jump, [the client](../../crates/client/src/forgotten_jumps.rs) looks for the slot's first and last record between each two such places. The long gaps between those do not count.

| option | result |
|---|---|
| Count nothing in a span that is long enough to hide a jump | Not built. A group that has records there would look caught up |
| Join two jumps that touch | Not built. A consumer that stands between them would be inside a jump, and pass for one of another history |
| Search from the commit on, and bisect the slot offsets for each jump's start | Built, and too slow: each of 19 searches itself bisects all the jumps. After 1.5 s a lag of 2 was still 20 million |

**Test.** `test_a_jump_that_a_slot_has_forgotten_is_no_lag`, which moves real folders ten times.

**Cost.** Only for such a group: one listing, and two searches for each slot and stretch. Records that have expired next to a forgotten jump are not counted.
If the searches fail or take over 1.5 s, as when the object store is down, the lag is too high as before.
