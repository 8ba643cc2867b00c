# Every new voter panicked, or was never promoted

**Found by** the random search, on its first run. Scenario: `a_newcomer_joins_a_quiet_group_by_snapshot`.

**The panic.** A newcomer is sent a snapshot, and applies it at once. We told `raft` so, and it panics if the applied index
is beyond the durable one. It is now told the lower of the two, and the rest when the disk has synced.

**The stall.** After a snapshot, `raft` *probes* the follower until it has acknowledged another entry. We counted only
followers beyond that state as caught up. In a quiet group no entry comes, so the learner was never promoted, and the
cluster never became healthy. A probed follower that has the whole log now counts.
