# History was never spread over new machines

**Found by** the random search, once its machines had several nodes. Five replicas were on three machines in two zones, and two machines were added. Some sealed files kept seven copies, and the cluster was never healthy again.

**Cause.** To choose which holders keep a file, each later one may take an earlier one's place. One that gave way for its zone was not considered again, though its machine was needed. Nor could it be sent a copy, since it had one.

**Fix.** Every holder is a candidate until no swap helps. **Test.** `history_is_spread_over_new_machines_in_uneven_zones`. **Cost.** None.
