# Heartbeats for no group filled a coordinator's memory

**Seen.** A review of bfbccf96 sent heartbeats with one `consume` right, each for another group that did not exist. The coordinator passed 435 MiB of 256 in seconds.

**Cause.** Every sender was remembered for six seconds, whether or not it was a member, and even if it had been turned away.

**Fix.** A sender that is not known is remembered only if its heartbeat is queued, and is forgotten at its answer unless it is then a member. One that an earlier answer has forgotten, and that a later heartbeat makes a member, gets its timer then. A closed lifeline is noted only for a sender that is known.

**Tests.** `nothing_is_kept_of_heartbeats_for_groups_that_do_not_exist`.

**Cost.** None.
