# A Kafka mirror cannot follow a jump in a key's numbers

**Found by** an independent test of clients. Release 0.3.0 has it too. It is open.

**How it showed.** A mirror had copied a key's first reading. Compaction dropped the second. The third and fourth got `INVALID_RECORD` at the mirror's numbered topic.

**Cause.** `consume --json` [marks a number that may jump](a-copy-refuses-a-key-that-has-jumped.md). A Kafka record has no such mark.

**Options,** neither of which was built:

- A compacted topic that takes any higher number would drop a van's late reading as a repeat.
- A second header on every fetched record would be passed on by mirrors. But every consumer would see it, and any job that forwards headers would lose the check of gaps.

**No fix keeps the promises.** A mirror that has missed the second reading sends 1 and then 3. So does a gateway whose second reading is still on its way, in the very same requests. The topic must refuse that gateway.
So the mirror's topic can tell the two apart only if the source marks the record, or if it has a setting that gives up the check.
A mirror passes on only keys, values, headers and times, and Kafka's consumers are promised each of those as it was sent, through compaction too. That rules out any mark, even a needless zero before the number.
The setting exists: a topic without `--key-seq-header` takes every record, and keeps its header.

**Test.** `test_a_mirror_goes_on_after_a_reading_that_compaction_has_dropped` is expected to fail.
