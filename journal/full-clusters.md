# A full cluster must not be made fuller

## The problem

[On 132 servers](on-many-machines.md), two things that are meant to help made a nearly full cluster fall behind.

- **Quarantine** fired 58 to 95 times in a day of 50,000 connections. The logs show one node after another, up to the limit of a third. They also show that the nodes were quick again once they were out:
  eleven were let back at the same moment, a minute after a new controller had inherited them, so none had been accused in between.
- **Repair.** After a zone was lost, all 256 partitions rolled at once. Twenty seconds later every node began to copy files at 64 MiB a second, which is twice what it took in for writes.

The guards that existed look at the node's loop. These machines were short of the kernel's time for packets, and their loops were 40% busy.

## Quarantine

| option | |
|---|---|
| Report the machine's busy time in place of the loop's | Not built. The day's peak runs well at 71%, and a slow disk must still be left then. It would also miss a full link or disk |
| Let fewer nodes be out at once | Not built. An eighth must be allowed for [three stutterers among 24](stuttering-nodes.md), and a full cluster cannot spare an eighth. It would also go on swapping them |
| Move only leaderships and clients, and roll later | Not built. It saves the rolls, but leaderships and clients are most of a node's packets, so the others would be as full |
| **Look at what the quarantine did** | Chosen |

A node with a fault stays slow when its work has gone, and the controller was already timing that. A node that was slow *from* its work recovers. So if another is about to be quarantined while three have recovered
(one in 32, in a large cluster), the cluster is full. Those get their work back, and nobody is quarantined for a minute. This needs no measure of any resource, and no new timer. It does add that threshold: nothing
that existed could tell a fault from a full kernel.

The price is that the first three are still moved, and that a node which really turns slow in that minute keeps its work. A stalled disk or a nearly dead link loses its leaderships even then, since its peers see to that.

On 16 two-core servers, with 18,000 connections that linger 200 ms and 1.1 million records a second, one run each:

| | quarantined | rolls | p99 in the 5th, 15th, 25th and 35th second |
|---|---|---|---|
| before | 5, which is the limit | 83 | 0.27, 2.2, 4.3, 8.3 s |
| after, and with larger buffers | 3, and let back | 47 | 0.27, 1.7, 0.58, 0.28 s |

So the cluster could carry that load with all of its nodes, and only with all.

A node that has just started is not quarantined for 10 s, or until it has caught up. While its peers find it slow it is handed no leaderships.

## Repair

**Rolls.** In each tick, the partitions that begin to roll off lost nodes may carry a 32nd of what the remaining nodes are meant for (`--node-rate`). A quiet cluster still rolls everything at once. A full one takes 8 to 15 s, for which
some partitions stay on two replicas. We did not make rolls wait for a quiet moment: a cluster that cannot carry its third replicas is too small, and should say so before the next failure.

**Copies** follow the waits of the node's own commits ([`pace.rs`](../crates/archive/src/pace.rs)). The rate halves when those are twice what they were before copying began, and otherwise creeps back. It never falls under 2 MiB a second.
We first meant to count a node's writes against its rate for copies, as Kafka's throttle does. But no one figure suits both a two-core machine and a large one. A node that leads nothing has no waits to go by, and copies at the full rate.

Six of 18 two-core servers were stopped for good, in alternating runs. This is the delivery p99 of the last 30 s, in which files are copied.

| records/s | before | after |
|---|---|---|
| 860,000 | 89 ms | 77 ms |
| 1,150,000 | **2.8 s**, with 6 quarantines | 141 ms, with 1 |
| 1,150,000 again | **20 s**, with 6 quarantines, and a disk of 8 GB filled up | 142 ms |

Both changes are in those runs. The rolls alone made no clear difference there, with only 36 partitions.

On 132 servers at 3 million a second, where the p99 had reached 14 s, it was then 132 ms, and no node was quarantined. [That run](on-238-machines.md) also had a longer batch interval.
