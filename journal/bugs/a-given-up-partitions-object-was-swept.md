# Giving a partition up had its last copy swept

**Found by** a tester of bfbccf96, by reading. The simulator showed it.

**Showed as** the deletion of a whole, good object. Its holder had uploaded it, and was lost before it could say so. The operator gave the partition up, as `status` advised.

**Cause.** The partition then gets an empty object. Once that was archived, the sweep took the other for a failed upload's.

**Fix.** No object is swept of a partition that was sealed by force with no records, until the partition itself goes. `tidelog dump` can read it.
The simulator's check for objects that nothing names now lets those be.

**Test.** `an_object_that_was_never_reported_outlasts_the_giving_up_of_its_partition`.

**Cost.** Such a partition's failed uploads take room until retention passes it. Nothing tells the operator that the object is there.
