# A failed try at a restore kept objects

**Found by** the random search, in seed 7200971 of `19fd4e2e`. An object of a restored cluster outlived its retention, and would never have been deleted. Nothing was lost.

**Cause.** A restore notes in the store each child of a reshard that it rolls back, and the sweep leaves those children's objects. One that loses its race tries again with a later map, in which the child may have opened.
[The earlier fix](nothing-read-what-was-kept.md) told a failed try's note of a child by its last attempt alone. If no upload had begun between the two maps, the note passed for the winner's.

**Fix.** The restored map lists the children that it has rolled back, and only notes of those count.

**Test.** `a_restore_that_is_tried_again_keeps_nothing_for_a_child_that_only_its_first_try_dropped`.

**Cost.** One more field in version 3's record of a restore. A map that has never been restored is as it was. Below version 3 every note still counts.

**A second reader** found no fault. `the_objects_of_dropped_children_outlast_later_restores` restores three times. The first two each roll back a reshard, beside a failed try's note. Just those two children's objects are left
once the stream is deleted. It fails both if every note of a child counts and if none does, and each of those is now a mutant.

## A restore from release 0.2

**Found by** seed 8101097, with the search's clusters [held below version 3](../searches.md). It still failed when a second reader played it, and the cluster that leaked was at version 3.
A restore raises the version to what its nodes speak, but it asked for the version just before that. So it kept no record of itself whenever the store was of release 0.2, and every try's notes counted.

**Fix.** It asks afterwards. That costs nothing. The seed passes, and still loses its race twice.

**Tests.** `a_restore_from_the_last_release_keeps_nothing_for_its_first_try` and `a_restore_that_raises_the_version_keeps_just_the_objects_of_its_dropped_children`. Both failed before.

**What is left.** A restore onto nodes of which one is of release 0.2 stays below version 3, and that map has no field for this: `known_issue_a_restore_that_stays_below_version_3_keeps_objects_for_its_first_try`.
An attempt had the winner delete the other tries' notes, just after its claim. That passed these steps, and the seed with old builds on the new nodes, which fails without it. But it leaves them if the node dies in between.
It was dropped: those notes guard last copies, and a new way to delete them is a greater risk than a few objects that stay.
