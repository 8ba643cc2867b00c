# Keys were refused after a salvage that lost nothing

**Found by** a random run of disasters, in a review of bfbccf96.

**How it showed.** A stream had once lost records. After a later restore from all folders, a producer's five readings in doubt were `unknown`, and all its later ones were refused: "expected 21".

**Cause.** Where there has ever been a loss, a record in doubt is not stored, since a reader may have had it. But only an heir that itself followed a loss let its keys jump.

**Fix.** Every heir over such hashes lets each key jump once.

**Test.** `a_key_goes_on_past_its_records_in_doubt_after_a_salvage_that_follows_an_earlier_loss`.

**Cost.** In such a stream, one gap in a key's numbers is not refused after a restore.
