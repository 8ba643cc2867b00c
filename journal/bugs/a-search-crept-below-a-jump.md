# A search for an offset crept below a jump

**Found by** seed 7100317. After a restore, a topic's consumer on a narrow link had to find its places again. It got nothing of most slots for 19 s, and had not found them when the check gave up.

**Cause.** A search interpolates between the slot offsets that it knows on either side. Above a restore that is about 2^40. Each bisection that landed in the jump halved the native offsets that were left,
but found no record, and so left that slot offset as it was. So the interpolated steps shrank to nothing, and each probe moved on by one page.

**Fix.** No slot offset is above its record's native one, so the search takes the lower of the two. That changes only where it probes, and never what it finds.

**Test:** `a_search_below_a_jump_does_not_creep`. It took 88 probes without the fix, and may take 20.

**Cost.** None.

**A second reader** found no fault. The step stays below what is left, since its divisor is above `ahead`, and every third probe still bisects.
`a_search_among_any_jumps_ends_at_the_right_record` makes 2,000 searches among up to four jumps. It has no retention and no failing store.
