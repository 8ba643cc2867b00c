# A page hid the ancestor that an heir waited for

**Found by** reading. One of a merge's parents was given up, and its own parent was in a page of the map. The heir waited for the other, but `status` said only that it waited for "an earlier one".
Only the line about archiving named that partition.

**Cause.** The controller has no pages at hand, and gave up its whole walk through the ancestors at the first that was in one.

**Fix.** It passes over those. They have objects, so none of them would be named.

**Test:** `status_names_an_ancestor_that_an_heir_needs_although_another_is_in_a_page`, which failed before.

**Cost.** None.

**A second reader** found no fault, by reading and by running that test. A paged ancestor has no object if a restore lost its records. But then it has no log either, and would not be named.
