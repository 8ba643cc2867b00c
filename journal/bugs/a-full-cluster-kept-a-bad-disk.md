# A cluster that had found itself full moved no work off a bad disk

**Seen** in the limits, and then in the controller's closed loop. For a minute after a cluster had found that its slowness moves with the work, no node was quarantined, whatever was wrong with it.

**Fix.** A node whose writes take 100 ms, and eight times as long as a typical node's, is quarantined all the same.

**Test.** `a_cluster_that_has_found_itself_full_still_empties_a_node_with_a_bad_disk`.

**A slow link, or too little processor time,** still kept its partitions for that minute, as a second reader showed. The same rule now covers a node whose quickest commit, or whose
wait for the processor, is 250 ms and eight times a typical node's. Reports had both already. Test: `a_cluster_that_has_just_found_itself_full_moves_work_from_behind_a_bad_link`.
It costs a needless move if load alone makes one node that slow. A smaller delay is still put up with: from outside it looks like the node with the most work, and trying each in turn is the churn that the minute is there to stop.

The mutant "a node is not quarantined for a load that the others have no room for" survived 30 seeds, since its test has every gateway pick one node only about once in a hundred.
Making them do so put the others at just half busy, which is the rule's very edge. So the rule is now tested on both sides of that, in the controller's closed loop:
`the_busiest_node_is_emptied_only_if_the_others_have_room_for_its_work`.

## Once silence was judged in 0.3 s

A sudden delay of 300 ms now costs a node its leads. It then reported no commits, so nothing showed a plain fault, and it kept its replicas and clients. The same test found that, on its first seed.
A node that is accused while it commits nothing, and is no busier than most, now counts as faulty.
