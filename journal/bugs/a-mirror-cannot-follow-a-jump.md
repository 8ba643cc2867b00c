# A Kafka mirror cannot follow a jump in a key's numbers

**Found by** an independent test of clients. Release 0.3.0 has it too. It is open.

**How it showed.** A mirror had copied a key's first reading. Compaction dropped the second. The third and fourth got `INVALID_RECORD` at the mirror's numbered topic.

**Cause.** `consume --json` [marks a number that may jump](a-copy-refuses-a-key-that-has-jumped.md). A Kafka record has no such mark.

**Options,** neither of which was built:

- A compacted topic that takes any higher number would drop a van's late reading as a repeat.
- A second header on every fetched record would be passed on by mirrors. But every consumer would see it, and any job that forwards headers would lose the check of gaps.

**Test.** `test_a_mirror_goes_on_after_a_reading_that_compaction_has_dropped` is expected to fail.
