# A newcomer that never joined kept the cluster unhealthy

**Found by** the simulator, in one seed of 600: "long after the last fault, n4 has 2 replicas catching up".

**What happened.** The controller gave a node a seat in two ledgers, and half a second later took them away again,
because that node had become unfit. The node had made empty replicas, but had not heard from either group. An empty
replica knows no members, so it had nobody to ask and nobody dismissed it. It reported "catching up" for ever, and the
cluster was never healthy. No data was at risk.

**Fix.** The controller ignores a recovering replica of a group in which the map does not want that node.

**Not chosen.** The node could drop an empty replica that the map does not want. But a voter whose log was lost to damage
is empty too, and other members may be waiting for its answer. So the empty replica stays, and costs a timer.
