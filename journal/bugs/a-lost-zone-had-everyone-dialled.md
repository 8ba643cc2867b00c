# Losing a zone made each entry node dial most of the cluster

**Seen.** A review counted dials in the simulator. In the 2 s after a zone was lost, an entry node among 240 made 249, and 421 in the next 8 s. At 999 nodes it was 634 and 1,234. It is the likely cause of the 22 s that 1,000 real nodes took.

**Cause.** Each probe had five relays and all the partition's replicas checked, and a lost zone puts every partition in doubt. The dead were then dialled for 30 s.

**Fix.** A node checks only as many strangers in a second as a cell has nodes, and at least 16. It checks none that the map calls silent. It stops dialling a silent node 3 s after it last had anything for it, and tries again when the map says that it is back.

That alone made writes wait 3.8 s instead of 1.4, since it was by those checks that a node found out which leaders were dead. So once two relays of a cell are lost and none answers, requests go to a replica in another cell.

**Test.** `an_entry_node_does_not_dial_the_whole_cluster_when_a_zone_is_lost`. Among 240 nodes both counts are now under 100.

**Cost.** With very many partitions behind a cut, the last are checked later. The run of 1,000 real nodes has not been repeated, so its 22 s stay among the limits.

`stalls/overloads lost_zone` cuts a zone off among 240 real nodes on four cores. It has been run only at a smaller size: with 30 nodes on two cores, writes stalled for 0.7 s.
