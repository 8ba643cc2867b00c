# A migration's roll went to nodes whose disks had stalled

**Found by** the simulator's random search of release 0.3.0, with seed 61081764.

**How it showed.** A write was not answered within 5 s, though all three of its partition's replicas were well.

**Cause.** A partition with an older release's records takes no more until it has rolled. Its child was placed on two other nodes whose disks had just stalled, and again after that roll was given up.

**Fix.** Such a roll keeps the parent's replicas, if most of them work. Later rolls move it, and no write waits for those.
To keep them only from the second try was not enough, since a first try can outlast the 5 s.

**Cost.** That roll does not balance the load.

**Test.** `a_roll_that_writes_wait_for_needs_no_other_nodes`.

## Stalled disks that count as fit

**Found by** the same search, with seed 12205021 of 319aca7b.

**How it showed.** Reshards from before a migration held their parents, and their children were on two of five nodes whose disks had stalled. Writes waited over 5 s.

**Cause.** The controller gave such a reshard up only if a child was on a node that is not fit, and enough others were. No more than a third of the nodes are ever called slow, so these two were fit.

**Fix.** It also gives it up if most of a child's replicas are silent or report a stalled disk, most of the parent's do not, and the next roll can keep the parent's replicas.
A first attempt went by the nodes that are called slow, and the seed failed as before.

**Cost.** A split or merge from before the migration is rolled back after a second, where it might have outlasted the stall.

**Test.** `a_migrations_roll_does_not_wait_for_stalled_disks_that_count_as_fit`.
