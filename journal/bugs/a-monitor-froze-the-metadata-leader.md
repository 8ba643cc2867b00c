# A monitor froze the metadata leader

**Seen.** A review of bfbccf96 asked 8,400 times a second whether a node was safe to stop, with a credential that has no rights. Another stream saved nothing for 29 s of 30.

**Cause.** The call was charged as a small one. Up to 4,096 were held, and each walked all of the node's partitions at every poll.

**Fix.** Those that ask about one node between two polls are taken to ask at the second, and share a verdict. While an earlier question must wait, no later one is worked out. The call is charged 256 KiB and more for each partition, so one credential has about 250 a second at each node.

**Tests.** `a_crowd_that_asks_whether_a_node_can_stop_shares_its_answers`.

**Cost.** A question that is asked beside another may wait for one report more.

**What is left.** Each node that is asked about still costs a walk at each poll.
