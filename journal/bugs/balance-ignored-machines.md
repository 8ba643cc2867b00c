# A move for balance put two replicas on one machine

**Seen.** An independent audit of `7d64241` (`shared-machines`, seed 7001) found three partitions with two replicas on one machine, while all six nodes were up.
The controller rolled them again a quarter of a second later, but the sealed files stayed where they were. No record was lost.

**Cause.** The balancer moves a replica to an underloaded node without going through the placer. It checked that the zones were no worse, and never looked at machines. Where
each machine is a zone, the one check hid the lack of the other. The balancer had been like that since before `f1b8aec`.

**Fix.** It now refuses such a move, unless the cluster has fewer machines than the stream has replicas. Test: `a_replica_that_moves_for_balance_does_not_join_another_on_its_machine`.
