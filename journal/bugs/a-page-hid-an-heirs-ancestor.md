# A page hid the ancestor that an heir waited for

**Found by** reading. One of a merge's parents was given up, and its own parent was in a page of the map. The heir waited for the other, but `status` said only that it waited for "an earlier one".
Only the line about archiving named that partition.

**Cause.** The controller has no pages at hand, and gave up its whole walk through the ancestors at the first that was in one.

**Fix.** It passes over those. They have objects, so none of them would be named.

**Test:** `status_names_an_ancestor_that_an_heir_needs_although_another_is_in_a_page`, which failed before.

**Cost.** None.
