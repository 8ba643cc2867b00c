# `init` after a cut restore wiped the store

**Found by** a review. `init --restore` timed out just after its claim. `init --object-store` on the same nodes then made an empty cluster, which swept the store.

**Cause.** A cluster's id comes from its nodes, so the restore's claim passed for the empty cluster's own.

**Fix.** A claim that holds a restore is refused to a cluster that is not restored. The other way round, `--restore` refuses a claim that was made of an empty store.
It costs nothing. The test is `an_empty_cluster_cannot_take_the_claim_of_a_restore`.

The review's script can fail its own set-up, by dialling a node before that listens. The audit's `interrupted-restores` takes the same steps on real processes.
