# A cluster that had found itself full moved no work off a bad disk

**Seen** in the limits, and then in the controller's closed loop. For a minute after a cluster had found that its slowness moves with the work, no node was quarantined, whatever was wrong with it.

**Fix.** A node whose writes take 100 ms, and eight times as long as a typical node's, is quarantined all the same.

**Test.** `a_cluster_that_has_found_itself_full_still_empties_a_node_with_a_bad_disk`.

**Left.** In that minute a node with a slow link, or too little processor time, still keeps its partitions. From outside it looks like the node with the most work, and trying each in turn is the churn that the minute is there to stop.
Its peers do still take its leaderships once its answers take 0.7 s.
