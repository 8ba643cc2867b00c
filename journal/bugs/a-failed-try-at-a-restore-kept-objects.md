# A failed try at a restore kept objects

**Found by** the random search, in seed 7200971 of `19fd4e2e`. An object of a restored cluster outlived its retention, and would never have been deleted. Nothing was lost.

**Cause.** A restore notes in the store each child of a reshard that it rolls back, and the sweep leaves those children's objects. One that loses its race tries again with a later map, in which the child may have opened.
[The earlier fix](nothing-read-what-was-kept.md) told a failed try's note of a child by its last attempt alone. If no upload had begun between the two maps, the note passed for the winner's.

**Fix.** The restored map lists the children that it has rolled back, and only notes of those count.

**Test.** `a_restore_that_is_tried_again_keeps_nothing_for_a_child_that_only_its_first_try_dropped`.

**Cost.** One more field in version 3's record of a restore. A map that has never been restored is as it was. Below version 3 every note still counts.

**A second reader** found no fault. `the_objects_of_dropped_children_outlast_later_restores` restores three times. The first two each roll back a reshard, beside a failed try's note. Just those two children's objects are left
once the stream is deleted. It fails both if every note of a child counts and if none does, and each of those is now a mutant.
