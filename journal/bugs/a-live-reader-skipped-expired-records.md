# A reader that had had no record yet skipped expired ones in silence

**Found by** a tester of the core. `consume --key` followed a parked van, and was paused for longer than the retention. It printed readings 51 to 60, never 1 to 50, and said nothing.

**Cause.** A reader from `earliest` lets retention move it on, since the oldest partition may expire while it opens. That lasted until its first record, even days later.

**Fix.** [It is moved on](../../crates/client/src/machine/read/position.rs) only as far as the partitions that were open when it began. Once one of those has expired unread, it fails as any reader does.

**Test.** `a_reader_that_has_had_no_record_yet_is_told_of_those_that_expired_since_it_began`. **Cost.** None.
