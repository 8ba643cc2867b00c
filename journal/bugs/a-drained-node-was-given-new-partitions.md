# A drained node was given new partitions

**Found by** a tester of bfbccf96.

**Showed as** lost records after a cluster had shrunk from five nodes to three. Both drains had said "safe to stop". The disks of the other three then filled, every partition rolled
onto the two drained nodes, and their machines were destroyed with the majority of each.

**Cause.** Placement took the fittest nodes of all, and a draining one ranks above one that is full or down.

**Fix.** A draining node that the map no longer names is left out of placement, so it stays empty until `undrain`. One that still holds something may be used as before, since
its drain has not ended. And no node is called drained while a change that would give it something is on its way through the log.

**Tests.** `a_drained_node_is_given_nothing_whatever_becomes_of_the_others` and `a_node_is_not_drained_while_a_plan_that_names_it_is_on_its_way`.

**Cost.** If the remaining nodes fill up, writes stop although a drained node has room. If one is down, new partitions have a replica on it.
