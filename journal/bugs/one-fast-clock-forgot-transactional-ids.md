# One fast clock forgot transactional ids

**Found by** an independent test of wrong clocks.

**How it showed.** A coordinator's clock was eight days fast for eleven minutes. Twenty resting producers then failed with `INVALID_PRODUCER_ID_MAPPING`. Nothing was lost.

**Cause.** A coordinator dated and aged ids by its own clock, once that had run steadily for ten minutes.

**Fix.** It uses the time by which records are dated, in which [one wrong clock is outvoted](wrong-clocks-spoiled-spans-of-time.md#the-second-design) from version 5.

**Test.** `one_fast_clock_has_no_idle_transactional_id_forgotten`.

**Cost.** None.
