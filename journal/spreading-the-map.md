# Getting the map to 1,000 nodes

## The problem

Every node keeps the whole map, durably. Each change went down the tree by itself, and cost each node a wake-up and a
sync. Growing from 256 to 4,096 partitions in 90 s is about 85 changes a second. That would be 85,000 syncs a second
on a machine whose nodes share one disk. We worked that out and did not run it.

## What we did

A node passes changes on at once if it has not done so lately, and otherwise gathers them. The gap is a quarter of a
millisecond for each node beyond 16, and at most 250 ms. So small clusters are as quick as they were, and 1,000 nodes
sync four times a second however much changes. The tree has three levels, so the worst case is 750 ms. Writes do not
pause while an intent travels, so the wait makes a reshard begin later and costs producers nothing.

Pacing the tree was not enough by itself. Every envelope says how far its sender's map has got, and a node that was
behind asked after 10 ms. Every node talks to the metadata leader, so all would have fetched from it directly. Now a node
asks only if an index that it has heard of is still missing after three gaps, or if a client's write is waiting for it.

A dead relay used to delay its branch by one ping. With calm links that would be seconds, so a node now also feeds the
branches of any child that is out of reach or slow.

| nodes | first node to last, median | worst |
|---|---|---|
| 10 | 1 ms | 5 ms |
| 100 | 19 ms | 42 ms |
| 1,000 | 227 ms | 287 ms |

That is `scripts/growth`, over a burst of splits, at a load average of 80 to 210.

## Not done

The map still has every sealed partition, about 20 MB for 45,000 of them by earlier measurements, and a metadata voter
has two copies. Nodes with 15,000 files each took 48 MB, and voters 84 MB. So 30 MB holds only with little history.
Old lineage would have to be paged from disk to change that.
