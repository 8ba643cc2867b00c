# A lone node keeps an old word on the time

**Found by** a scenario that was written to replace [a deleted test](../changed-tests.md#a-word-on-the-time-no-longer-lapses). It has been seen only in the simulator.
Every clock is an hour wrong. The node of a stream's only replica is cut off, and every clock is put right. Six seconds later, its records are still dated an hour out.

**Cause.** The controller's last word on the time outvotes the node's own clock until its peers bear that clock out. This node reaches none. Such a word used to lapse 5 s after the node's clock had stepped.

**Not fixed.** With no witness, a node cannot tell every clock being put right from its own going wrong, and the second takes fewer faults. A word that lapses would misdate records in that case.

**Tests.** `known_issue_a_sole_replica_that_reaches_nobody_drops_an_old_word_on_the_time` is expected to fail. With one follower in reach, and no controller, the date must be right after the same six seconds.
