# A new producer was told "unknown" by a node that had just started

**Found by** the audit (`retention`). A node came back after 15 s, on a stream that keeps 4 s. A new producer asked it
for routes at once, and got a partition that had since expired. The node relayed the write, and its peer could only say
that it no longer knew what that partition held. "Unknown" was true, but there had been no need for any doubt.

Letting the peer refuse a first attempt outright would be wrong: a relayed batch may arrive twice, and the first copy
may have been stored. So the fix is at the source. Until its map is newer than its start, a node passes requests for
routes to the controller. It does that for one second at most, since writes must go on with the metadata group down.

What is left: the same can happen through a node that was paused or cut off for longer than a stream's retention plus
ten seconds, in the moment before its map catches up. The answer is then "unknown", and never a wrong one.

Scenario: `a_new_producer_meets_a_node_whose_map_is_older_than_retention`.
