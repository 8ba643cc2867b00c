# A ninth jump counted as lag

**Found by** an independent test of the operator's tools. Release 0.3 has it too.

**How it shows.** The folders were moved nine times while a slot was quiet. A group that had read everything then had a lag of 150 trillion.

**Cause.** A slot remembers eight jumps, and the lag leaves out only those.

**Not fixed.** These were weighed, and none was built:

| option | result |
|---|---|
| Count nothing in a span that is long enough to hide a jump | A group that has records there would look caught up |
| Join two jumps that touch | A consumer that stands between them would be inside a jump, and pass for one of another history |
| Search for the first record from the commit on | Left to try. It is exact for a group that has read everything, and costs the metrics a search for each such slot |

**Test.** `known_issue_a_jump_that_a_slot_has_forgotten_counts_as_lag`.
