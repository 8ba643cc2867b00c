# A lost zone filled one node's loop

[Twelve machines](../twelve-machines.md#the-second-questions) with 24 nodes lost a zone at 1.5 million records a second. The report showed a stall of 8.3 s, where 5 s are promised. The longest wait was 13.7 s.

## What the logs showed

The median wait was 132 ms, so most writes flowed. Partitions began to roll 12 s after the cut, and a new partition is charged with the whole wait of its first record. So the "stall" could be a queue.

Those rolls logged the time of each commit, and who led. Commits took 240 to 430 ms in the partitions of one node, and mostly 20 to 100 ms elsewhere. That node was the one that was later quarantined.
Of the first 84 partitions to roll, the surviving nodes led between 2 and 10 each, and it led 9. Its loop was not measured, so we infer that it was full.

## The causes

The simulator charged a node only for the bytes that it received. Once it also charged for each record led, it showed waits that grew to 6.4 s, until the repair began. The nodes led 20 partitions or 10.

1. **One survivor won all of a lost node's elections.** A node's partitions mostly have the same voter list, and followers campaigned in its order.
   Under load even that hardly mattered. A request for a pre-vote was dropped if its receiver still trusted the leader, so whichever node found the failure last won them all.
2. **The controller gave those leads to the lost nodes.** It counts a node as up for 2 s after its last report, and the lost ones led nothing. Each such order counted as a failed transfer, which barred that partition from moving for 12 s.
3. **Then it moved nothing,** since no leader is moved for balance in an overloaded cluster, or in a tick that begins a reshard. An overloaded node also dropped such orders, taking its own long turns for a congested link.

## What each change gains

24 nodes, 240 partitions and gateways, and 8,000 records a second, at which 15 leads nearly fill a loop. This is the longest wait of the writes of the 10 s after the cut, in seconds, on two seeds.

| change | longest wait |
|---|---|
| none | 5.9, 4.9, and growing |
| each partition begins the voter list at its own place | 3.4, 4.7 |
| an early pre-vote is answered once the leader is found down | 6.4, 3.9 |
| **both of those** | **2.1, 1.8** |
| reports name lost peers, and no lead is given to one | 5.8, 3.9 |
| a full loop is relieved even in an overload | 5.6, 4.6 |
| all, with the two changes below | 1.8, 1.7 |

The first two are the cure: elections alone now leave 14 to 17 leads on each node. We hash the partition's id with the golden ratio, since one node's ids can be 24 apart, and so all even.

Naming lost peers takes the orders of the first 1.5 s from 64 to none. Relief gains nothing here, and is kept for the zone's return: without it the returned nodes led nothing after 6 s, and with it 7 or more each.
A move relieves if the loop is 85% busy, the successor's is 10 points less so, and it has at least two leads fewer.

## Writes that were lost twice

With idle loops, elections were over in 0.31 s, and yet a few writes took 0.9 s. An entry node gave up on its relay in the lost zone, and dialled the old leader itself. That dial got 0.7 s, and resent records waited behind it.
A write that a relay passed to a crashed leader waited for the entry node's timeout, since that node had no link to the leader.

| longest wait in ms, on four seeds | a zone is cut off | a node is killed |
|---|---|---|
| before | 892 to 909 | 327 to 382 |
| a dial of a node that is thought lost gets 50 ms, and routing avoids that node | 886 to 898 | |
| the last node that had a write [tells the entry node](../../crates/node/src/routing/passed_on.rs) | 658 to 912 | |
| both | 501 to 553 | 142 to 170 |

The kills' first row also lacks the changes to elections. An ordinary write takes up to 85 ms there.

## The next real run: quarantine took a third of what was left

With those changes, the 16 s around the cut had a p99 of 0.97 s, where it had been 5.4. But in the next 10 s the cluster saved 1.25 million a second, and a write waited 12.5 s.

One machine's two nodes had been quarantined before the cut, so the others of their zone had 41 replicas each, where most had 30. With equal leads they were the busiest, and 7 s after the cut two of them were quarantined too.
Twelve of the 24 nodes then had all the work, and the repair besides. A fifth node followed. Only 18 s after the cut did the controller conclude that the cluster was full, and release the first four.

**A cluster now counts as full at once** if nodes are down, a third of all are down or quarantined, and the median loop is 60% busy. Nodes that have been quick since their quarantine are released, and only a plain fault quarantines another.

We also tried having a full loop shed leads below its share, one for each report, and left that out. A simulated node that was offered 130% of what it could do had turns of half a second, which made its syncs seem too slow for any move.
With that guard lifted it went from 15 leads to 10, but three partitions stalled for up to 7 s. The handover that we traced timed out just after its successor had been told to campaign, and the leader's next entry spoilt that election.
Giving the election its own half second still left waits of 5.3 and 6.8 s on two of four seeds. With a replica away, a handover needs many turns of the very node that is too slow.
Without shedding, the longest waits on those seeds are 5.3 to 7.7 s. That is a known issue.

## An attempt to keep leads off a weaker node

Since it cannot shed leads, we tried to have it win none. A node campaigned 3 ms later for each point by which its loop was over half busy, and answered a rival's early pre-vote. None of this was kept.

| step | the weak node's leads, from 10 | the scenario |
|---|---|---|
| by the figure of its last report | 15. The figure was from before the load | fails on seed 0 |
| by that of its last 150 ms | 14. It won no election, but the controller evened the leads out | fails on seed 0 |
| and the controller gives no lead to a node that is about as busy as the giver | | passes on seeds 0 and 1. On seed 2 it still had 15 leads, and a write waited 7 s |

We did not trace that seed. A replica with the longer log must win however busy it is, so no delay can be enough. It would also have slowed every busy cluster's failover by up to 150 ms.

## Wrong guesses

- We first blamed the clients: dials into the lost zone, one after another. In the traces they left their entry nodes after 0.34 s, and had new ones 7 ms later.
- We then blamed the pace, which has records give way to elections. It was told of each lost peer twice, the second time when the map called it silent. That is mended, but nothing shows that the disks were busy.

## What is left

- Loops that are 83% full of per-record work alone, with 120 gateways, did not catch up in the simulator: even leads still gave waits of 3.5 s. Every node then counts as overloaded, and we suspect that credit, which is cut at waits over 200 ms, holds the pools below their rate.
- A breaker's trial queue waits its turn in the pool's line, and the queues behind it then wait again. By reading, that is why the longest wait was twice the p99.9.
- A killed process closes its sockets only after the kernel has freed its memory. On a busy machine a small program's took 7, 60 and 212 ms with 10, 300 and 1,000 MB. That is a floor under a crash's failover.
