# A batch from after a gap was told that it had failed

**Found by** a second reader of [the fix for batches that were given up](a-batch-that-was-given-up-was-acknowledged.md), which caused it. A Kafka batch was stored long after its partition had noted a gap, and its answer was lost.
That partition was then sealed by force. The retry got `UNKNOWN_SERVER_ERROR`, though the batch was in the log. Before that fix it got its offset.

**Cause.** An heir marked all the batches of any ancestor that was there when the gap was made, as if that had never noted it. A test covered just this. But the simulator's producers had been made to accept that error
anywhere in a slot with a gap, so it still passed. So did all the tests of gaps if a slot failed every retry for ever after one.

**Fix.** A slot says whether its own partition has noted a gap. If so its mark covers every ancestor, and an heir leaves it as it is.

**Tests.** The simulator counts those errors. `a_batch_that_was_stored_after_a_gap_is_known_after_a_forced_seal` again demands that there are none,
and `a_retry_of_a_batch_that_was_stored_after_a_gap_is_acknowledged` demands it of an ordinary partition and its child.

**Cost.** A flag in version 3's slots.

**Another reader** found no fault, by reading only. A partition notes a gap only once it has all its ancestors' tables, so its mark does cover them, and a later gap among them too.
