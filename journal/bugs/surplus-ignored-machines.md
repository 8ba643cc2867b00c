# `node surplus` left a majority on one machine

**Seen.** A review ran the documented loop on three machines of two nodes, with no zones. It left two nodes on one machine and none on another. Losing that machine ended the cluster.

**Cause.** The nodes to keep were dealt out by zone, and then taken by address. A drain checked only the number of nodes, and drains that came together were each checked against the same map.

**Fix.** They are dealt by zone and then by machine, and the last node of a machine is never surplus while there would be fewer machines than replicas. A drain that would leave too few is refused, and
counts those that are still on their way through the log.

**Tests.** `the_surplus_leaves_a_machine_for_each_replica`, `the_last_node_of_a_machine_that_is_needed_is_drained_only_once_it_is_down` and `drains_that_are_asked_for_together_leave_enough_nodes`.

**Cost.** To go from three machines to two on purpose, an operator must first stop the node, or lower `--replicas` in a cluster with fewer than three voters.

**A second reader** saw each of the two tests of drains fail without its rule. Both rules now have mutants.
