# Moving a leader for balance cost more than a crash

**Found by** the audit (`all-disks-slow`), which makes every sync on five nodes take 300 ms. Writes waited 7.5 s and 6.6 s on two seeds.
The controller moved one partition's leader again and again, and each time the partition committed nothing for about 3.5 s.
Times here are rough: the machine's load was between 45 and 120.

There were three faults.

**A handover had 500 ms, whatever the disks did.** The successor must sync the last entry and then its own vote. The leader gave up
first and took writes again, which leaves the successor's log too short to win. The logs show the lead ending up with the third
replica. A handover now also gets four syncs' time, up to 2 s. It goes by the quicker of the two disks, so one stalled successor holds
nothing up for longer than before.

**Even a handover that works takes four to eight syncs.** So more time was not enough. Nodes now report how long their syncs take, and neither
a leader nor a replica is moved for balance if one of the partition's disks takes over 100 ms. Work still leaves a node that is unfit.

**A move that failed was made again 3 s later.** The wait is now 12 s, then 48 s, then 192 s, until one works. We did not choose a flat minute, since a
leader also declines when the successor is still catching up, and that passes soon. In the simulator, a move that could not work used to be ordered 16 times in 50 s.

On the same two seeds no leader was moved while the disks were slow, and the longest writes took 4.7 s and 2.7 s, and 3.6 s and 2.5 s with the last change below. The audit also reshards all the while,
and that is slow on such disks.

Scenarios: `a_leader_hands_over_while_every_disk_is_slow`, `leaders_are_uneven_while_every_disk_is_slow`, `every_leader_transfer_to_one_node_fails`.

## A starved node was given more work

The audit's `one-starved-node` lets a node run for 5 ms in every 150 to 450 ms. On one seed of two it was not shunned in 37 s, and was even
handed leaderships. Peers judge a node by its *least* delay, and whatever reaches this one just before it wakes is answered at once.

- **Have peers time the oldest message that is unanswered.** Not built. The node would still give about one timing a report, and a verdict needs three.
- **Have the node tell on itself.** Chosen. It reports how late it was for the median of its last nine ticks, so a hiccup or one long pause counts for nothing.
  The controller accuses it if that is over 100 ms and four times the median node's. The limits on [other verdicts](../slow-nodes.md) apply to this one too.

The audit's node is now shunned after about 3 s, on both seeds.

A scenario that starves all five nodes alike then showed a node being shunned, on its tenth seed. All were equally late, so we take that to be the peers' verdict.
A cluster now also counts as overloaded, and shuns nobody, while over a third of its nodes are late.

**What is left.** A node whose gaps are under about 200 ms may not be late enough, since it ticks only every 80 ms.

Scenarios: `one_node_runs_only_in_snatches`, `every_node_runs_only_in_snatches`, `a_node_has_a_hiccup_every_two_seconds`.
