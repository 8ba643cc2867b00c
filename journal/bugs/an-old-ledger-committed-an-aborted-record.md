# A ledger from before a jump committed an aborted record

**Found by** the simulator's random search, with `--going-back --exactly-once` and seed 5700118 of 89561b28.

**How it showed.** A slow reader ran on while a backup was put back. It was given a record of a transaction that was open in the backup, and that nobody had asked to commit.

**Cause.** It still had the slot's ledger from before, which named no jump. Its scout read the new history, met no marker, and crossed the jump. It was then past that ledger's end, and without a jump a missing marker means a commit.

**Fix.** If the scout is a jump beyond the ledger's end, the reader asks the leader again.

**Cost.** One more call after a jump.

**Test.** `a_ledger_from_before_a_jump_does_not_commit_a_record_without_a_marker` has the rule. `a_scout_that_crosses_a_jump_does_not_commit_a_record_whose_abort_is_lost` plays the case, and reads the aborted record without the fix. The seed passes with that rule added to 89561b28.
