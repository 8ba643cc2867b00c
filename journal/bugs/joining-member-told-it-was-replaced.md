# A joining member was told that it had been replaced

**Seen.** When many members started a new group together on real nodes, some reported `Expelled` before they had read
anything: three of four in one run, and hundreds of 2,000 in another. They joined again, and no record was lost or repeated. But
an application would have been told to expect repeats, and a checker would have forgiven real ones.

**Cause.** The coordinator works out its answers after a whole log entry is applied. A member's first heartbeat found no group and
did nothing. A later step of the same entry, from another member, made the group. The answer was then worked out from "the group
exists, and the sender is not in it".

**Fix.** A member that has never been let in is never told that it was dismissed. It is told to make the group, which changes
nothing if that has been done, and it asks again.

**Why the tests missed it.** The model's test of 2,000 members did not count expulsions, and would not have met the race if it had.
The random test took any expulsion as a reason to allow repeats. It now fails on one unless it has killed or paused a member, and
the two steps in one entry have a test of their own.

It had in fact shown expulsions in 7 of 1,500 seeds, which we put down to outages without looking. Those seven have none now.
