# A node was called safe to stop beside a disk that was too slow for a failover

**Seen** with seed 5001244. One disk of three took 412 ms more for each job. `safe-to-stop` said yes for another node, and after its death writes waited for over 5 s.

**Cause.** A disk counted unless one sync took half a second, or its follower lagged by a second. Under a light load such a disk does neither.
But a failover goes through it many times, and so do the rolls that move its node's work away. In the simulator writes waited up to 3.9 s beside a disk of 200 ms, 6.3 s at 300 and 10 s at 412.

**Fix.** A replica does not count if its node's last write took 200 ms or more, and over eight times as long as another node's. `safe-to-stop` believes one report, and `status` those of 2 s.
Tests: `one_disk_of_three_is_slow_in_a_quiet_cluster`, and `…_in_an_idle_cluster`.

**What failed.** The first rule asked that its peers find the node slow too. The seed still failed, since a quiet link has too few timings to accuse anyone.
The second never forgave a mended disk in an idle cluster, where a node may write nothing more. A timing now counts for 6 s.

**Cost.** A cluster of three with such a disk is not healthy, and only that node may be stopped. One long write can put off a stop until the next, or for 6 s.

**Left.** It is noticed only while the disk is written to, and by `status` after up to 4 s.

**A second reading found a flaw.** A write's time was judged without its size, and against another node's last write, however small or old. So in a flood of equal disks one was called slow, off and on:
in 5 of 40 looks with three nodes at 6 MB/s, and in 20 of 40 with five at 3 MB/s. It errs towards no, and each of six such clusters was healthy again after its flood.
A node was then excused if, within 6 s, every replica of one of its partitions has reported a write of 100 ms, and one of them an overload.
Tests: `none_of_several_equal_disks_is_called_slow_in_a_flood`, which was expected to fail and now has three clusters, and `one_slow_disk_among_quick_ones_is_still_named_in_a_flood`.

**A third reading broke that excuse.** Slow disks that share a partition overload it, and so excused each other in every group. Beside syncs of 412, 110 and 110 ms, five nodes were healthy in 12 of 20 looks, and a sound one safe to stop in 5.
A flood of half a second also excused a slow disk for 6 s.
Now `safe-to-stop` accepts no excuse. For `status`, the others' long writes must be no more than 3 s older than the node's own, and none of its busy partitions may be easy for all its other replicas.
Tests: `slow_disks_do_not_excuse_each_other_in_a_flood` and `a_flood_that_is_over_makes_no_node_safe_to_stop_beside_a_slow_disk`. Both fail without that.
To demand that all its busy partitions be flooded, or to allow only 1 s, had equal disks called slow again.

**A fourth reading took the excuse away.** Beside one disk of 412 ms and two flooded ones, the cluster was healthy in 17 of 30 looks, and a sound node safe to stop in 19.
Not knowing is not healthy. So a flood now decides only the words: a node with long writes does not count, and if it cannot be singled out, `status` says that several disks are overloaded, and names none. `safe-to-stop` goes by the same rule, and the rule about easy partitions has gone.
Test: `a_slow_disk_is_not_called_healthy_while_the_others_are_flooded_too`, which failed before.

The cost is that a cluster of equal disks is not healthy, and may not spare a node, while a flood keeps their writes over 200 ms. If nothing is written afterwards, that lasts up to 6 s longer.

**A fifth reading** found no fault in that, by reading and with the tests as they were. Every node that the old rule blamed still has a flaw, in the same words or as one of the overloaded, so no answer has turned from no to yes.
Only `status` and `safe-to-stop` go by it, so a flood holds up no repair or drain. The flaw ends 6 s after a node's last long write.

## Disks that are all slow

Without an overload, a slow disk still counted if every node's last write was long, as with syncs of 412, 110 and 110 ms. That was so that a cluster of slow disks could be upgraded, but the answer was wrong.

**Fix.** A node whose writes take 200 ms never counts, unless it is alone. The comparison with the others now decides only the words. If none is eight times as quick, `status` says that the nodes' disks are slow,
and `safe-to-stop` gives that as an obstacle of its own, which `--accept-slow-disks` overrules. It overrules nothing else.

**Tests.** `no_node_is_safe_to_stop_beside_a_slow_disk_though_every_last_write_was_long`, which was expected to fail, and `disks_that_are_all_slow_are_the_only_obstacle_to_a_stop`.

**Cost.** Such a cluster's restarts need the flag while it is written to, which a client of 0.2 lacks. It errs towards no, since a write can be six syncs.

**A second reader** found that this fix had added a bug. A cluster of equally slow disks was never healthy while it was written to, with all its replicas in place and nothing to repair.
So it was not healthy within 30 s of a wiped node's return, and whatever waited for that waited for good. Now, if every node's last write took 200 ms, `status` gives those words as a warning, and is healthy.
If any node's was quicker it is a problem still, as with syncs of 412, 110 and 110 ms. `safe-to-stop` says no in both cases. So where all disks are slow, `healthy` says that a stop loses nothing, and not how long the failover takes.

- `a_cluster_whose_disks_are_all_slow_is_healthy_again_after_a_wipe_while_it_is_written_to` fails without that.
- So does `slow_disks_stand_in_the_way_of_a_stop_unless_they_are_accepted`, on real processes. It also shows the flag and the HTTP parameter turning a no into a yes.
- `slow_writes_are_forgotten_by_a_cluster_that_makes_no_more` passed as it was.

By reading: one slow sync cannot make a cluster unhealthy, since that takes slow writes 2 s apart with no quick one reported between. No drain, repair or upgrade goes by this judgement, only `status`, its metric and `safe-to-stop`.
