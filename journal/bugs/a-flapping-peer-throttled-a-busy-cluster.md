# A peer that kept dying held a busy cluster back for good

**Found by** a second reader of [giving way to elections](floods-that-got-round-the-pace.md). It was never released. Five nodes had syncs of 300 ms and a flood, and one died every 2.5 s.
The others saved a fifth of what they did with no fault, for as long as that went on.

**Cause.** A busy node gave way for 3 s whenever it lost a peer, though this one led nothing. Giving way holds records back, which kept the node busy.

**Fix.** A peer that is lost within 9 s of its return does not count. A node that loses a leader still gives way.
Tests: `a_node_that_keeps_dying_does_not_hold_a_flood_back_for_good` and `records_give_way_only_once_to_a_peer_that_comes_and_goes`.

**What failed.** The first rule ignored all further news of a peer that had just been lost. Later news of one that stays dead prolongs the giving way, and `a_node_dies_while_disks_with_slow_syncs_are_flooded` failed without that.

**Cost.** If a peer returns, comes to lead and dies again within that time, only the nodes in its groups give way, and that failover may be slower.
