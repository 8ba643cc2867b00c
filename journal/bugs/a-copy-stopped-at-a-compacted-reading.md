# A copy of a compacted topic stopped at a reading that had been dropped

**Found by** an independent test of the operator's tools.

**How it showed.** `consume --json | produce` was resumed after a round of compaction. The copy refused all later records of 20 keys in 20, as out of sequence.

**Cause.** Compaction leaves gaps in a key's numbers, and the copy's key table allows none.

**Fix.** `consume` marks every numbered line of a compacted topic as one that [may jump](a-copy-refuses-a-key-that-has-jumped.md).
To leave the numbers out would have a copy that is run twice store old values over new ones.

**Cost.** Release 0.3's `produce` refuses the mark, so it waits for version 5. And such a copy no longer notices a line that is missing.

**Test.** `a_copy_of_a_compacted_topic_goes_on_after_a_reading_that_was_dropped`.
