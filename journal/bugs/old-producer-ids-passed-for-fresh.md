# Old producer ids passed for fresh ones

**Found by** a reading of the code. Release 0.3.0 has it too.

**Cause.** A gateway asks for as many ids as it has had callers, and some of those may have given up or taken a spare. It kept what was left, however long, for later callers.
A slot takes an old id for one that it may have forgotten, and does not make it start at zero. So its second batch could overtake a first that was lost.

**Fix.** A caller gets only an id that has come since it asked. That costs nothing.

**Test.** `a_producer_gets_no_id_that_was_left_by_callers_who_gave_up`.
