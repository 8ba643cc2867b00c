# Kafka's consumers never reached the end after a restore

**Found by** a review. A restore or a forced seal makes a slot's end jump. A fetch in the gap got nothing until someone wrote to that slot. So `kcat -e` never ended, and Connect, which
reads to the end before it writes, never started.

**Fix.** When a search finds nothing between the offset and the slot's end, the fetch gets a batch with no records just below that end, as after Kafka's own compaction. A cursor that is
already reading searches again once its walk has come through a jump. The test is `consumers_reach_the_end_of_a_topic_that_is_quiet_after_a_forced_seal`.

**Cost.** One more search for each slot and jump. No format has changed.

**Still open.** Once retention has deleted all that a slot had before a jump, a consumer that had read all of it is told `OFFSET_OUT_OF_RANGE`, and by default then skips to the end.
Nothing says any more where the slot ended, so it cannot be told from one that did miss records. Serving both from the jump would hide a real gap. Letting offsets run on after a salvage
that lost nothing would cover only that case. The fix is to keep each slot's end from before the jump in the heir, with a request to ask for it, and the slots' table in every object.
