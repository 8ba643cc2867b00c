# A reader stayed with a quarantined holder

**Found by** the random search, in seed 7301776 of `c5236875`. All that one node sent was 581 ms late. A reader that was behind got 2 kB from it every 0.6 s, and had not reached the end after 35 s. Three sound holders had the same records.

**Cause.** The node said every second that it had been found slow, but a reader used that only when it chose a holder. It left an open partition's holder only for the leader, which this one did not know, or after a second without a page.

**Fix.** A reader leaves a holder that says so, if another has nothing against it. If it comes back because the others have failed it, it stays.

**Tests.** `a_reader_that_is_behind_leaves_a_holder_which_says_that_it_is_slow` fails without the fix. `a_reader_stays_with_a_holder_that_says_that_it_is_slow_if_no_other_serves_it` fails without its second half.

**Cost.** Each subscription at a node moves once when that is quarantined, and what was on its way is fetched again.

**A second reader** read the change and ran its tests, and found no fault.
