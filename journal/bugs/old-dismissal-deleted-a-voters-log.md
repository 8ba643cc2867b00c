# A voter deleted its log because of an old dismissal

**Found by** the random search, in 1 of some 60,000 seeds, as a ledger that never committed again. Scenario:
`a_voter_is_dismissed_just_as_it_is_wanted_again`.

1. A voter was removed, and told so. Before it acted, the map wanted it again, so it kept its log and became a voter again.
2. It still remembered the dismissal.
3. It was drained. The map no longer wanted it and it had been dismissed, so it deleted its log at once, as one of three voters.
4. Another voter's log was damaged, and that one waited for ever to hear it.

No wrong answer was given, but the system had thrown away a copy that a majority rested on.

**Fix.** A dismissal is kept with its index, and is void once the log has a later entry. Since
[the next bug](returning-voter-had-forgotten.md), giving up a seat deletes nothing.
