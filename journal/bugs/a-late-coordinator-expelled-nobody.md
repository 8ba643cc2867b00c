# A coordinator that was often late expelled no Kafka member

**Found by** a review of bfbccf96, from reading. It was not shown on real nodes.

**Cause.** A coordinator that was a second late started every session's timer afresh, since it could have heard nobody meanwhile. If that happened once in each session timeout, a dead member kept its slots for good.

**Fix.** A timer starts afresh only if its member has been heard since the last such time. Otherwise it stands still for as long as the coordinator was late. So does a rebalance's.

**Test.** `a_coordinator_that_is_often_late_expels_a_dead_member_and_no_other`.

**Cost.** None. A new coordinator still starts all timers afresh, so elections that frequent still keep a dead member.
