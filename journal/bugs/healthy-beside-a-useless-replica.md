# `healthy` was said beside a hung disk or a cut-off replica

**Seen.** A review hung one disk of three, or cut one link. `status` said `healthy` for as long as anyone watched, and no alert fired. Obeying the one rule and
stopping another node halted every write. In a quiet group `safe-to-stop` said yes too, and it never saw a cut between two followers.

**Cause.** `status` and `safe-to-stop` each had their own idea of a good replica, and only the second read the leaders' lists of laggards. Those lists had holes as well:
a follower that got nothing counted as keeping up while it lacked no more than 64 entries, and nobody spoke of disks, or of links that the leader does not use.

**Fix.** `control/src/controller/soundness.rs` judges a replica, for both commands and for the gauge behind the alert. A node's report now names
- the followers that lack what was committed a second or two ago;
- in every group that it is in, the voters that it cannot reach, or whose disks it finds stalled;
- itself, if one sync has taken a second. That covers a sole replica, and disks that hang together.

They go in the list that the report had already, so there is no new format. `safe-to-stop` believes one report. `status` waits for two in a row, since every new partition has laggards for a moment.

**Tests.** `sim/tests/scenarios/health.rs`. The random search holds both commands to their word: `sim/src/random/assurances.rs`.

**Cost.** A cluster with a follower that never keeps up is no longer healthy, and reports are longer while nodes are down. Both ends of a cut count as flawed, so with five replicas
`safe-to-stop` can refuse a stop that would have done no harm.

**Left.** A fault is known only once it has been noticed: up to 4 s for a cut between idle nodes. A disk that hangs is noticed at its next write, and until then it lacks nothing.
