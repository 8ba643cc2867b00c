# One stolen machine halved a busy cluster

Twelve real machines ran the real day, with loops 70 to 80% busy at the peak. Their hosts withheld up to 60% of one or two of them. The run without a quarantine saved all 3 million records a second.
Each of the four runs with one had acks of 20 to 60 s, and saved about half of what it could.

## What the logs showed

This is one machine's two nodes in one run, from when the loops were 70% busy.

| seconds | quarantines | early releases | rolls off a slow node | rolls for balance |
|---|---|---|---|---|
| 50 to 60 | 4 | 2 | 106 | 44 |
| 60 to 75 | 2 | 4 | 73 | 89 |
| 75 to 85 | 2 | 2 | 78 | 8 |
| 85 to 100 | 4 | 2 | 144 | 121 |

Three rules made a circle.

1. A quarantine rolled every partition off the node at once. That filled the other loops.
2. Full loops ended the quarantine early. The node was then empty, so the balancer rolled partitions back, eight in each tick.
3. For the next minute only a plain fault could quarantine a node. But one that leads nothing counts as faulty, and so does one that is 250 ms late. The same node was back in quarantine within 5 to 10 s.

## The fix

A cluster is *busy* while over a third of its working loops are 60% busy, and for 10 s more.

- **There a slow node keeps its replicas.** It still loses its leads and its clients. A slow follower holds up no commit, so a partition rolls only if its fit replicas are no majority.
- **A node is released early only once.** It is then on probation until it has not been accused for a minute. If it relapses, it stays out for that long.
- **A busy cluster moves no replica to a node on probation,** and to any other but a new one only a roll at a time.

| option | why not |
|---|---|
| Roll off a slow node at the [repair's pace](../no-remedy-starves-the-writes.md#a-lost-zone) | At 75% busy that still rolls 60 partitions in a few seconds, and leaves the others more replicas for good |
| No rolls for balance at all in a busy cluster | Adding nodes is the remedy for an overload, and works only by those rolls |
| No quarantine in a busy cluster | A bad disk or link would keep its leads |

## What is left

- Only the controller's own tests cover this, in `closed_loop/repair.rs`. They show the orders, and not the rate.
- A follower that stays slower than its leaders fell ever further behind. [It now loses partitions](../leads-by-load.md#a-slow-follower-was-a-missing-replica).
- The children of splits still avoid a slow node, so one that is slow through the morning holds little at the peak.
