# Reading through lineage

## The problem

A reader must finish a parent before its children, for lineage that is hundreds deep and tens of thousands of partitions
in all. It learns that lineage in pages, from any node, and each node's map may be behind by a different amount.

## What says that a partition may be delivered

We thought through two ways, and built the second.

**A list of unfinished partitions.** Deliver from a partition once no lower id in the list overlaps it. That is right only
if the list has no holes, and pages from different nodes can leave one. Ids are given out when a reshard is planned, and
appear when it is published. So page 2, from a stale node, may lack partition 50, while page 3, from a fresh one, starts
after 50 and lists its child. Nothing in the list shows the hole.

**A place for each hash.** Beside its offset, each hash has the id of the partition that it is in. That moves in two ways
only. The *first* page of a listing may place it, because that is one node's whole account. Or it follows the link from a
finished parent to a child. Later pages only say what to fetch ahead, so a hole in them costs time and nothing else.

The rules then come out of one comparison: a partition may be delivered when the lowest place over its range is the
partition itself. That is "both parents first", and it holds through empty parents with no special case. Leaving the
comparison out gives the eager mode. A group's member is the same code with some hashes marked as not its own.

Nothing that arrives moves a hash. Only handing records out does, so the checkpoint is exact at every moment.

## Eager against the default

Eager lets a finished parent's keys go on into a merged child. When the other parent's keys arrive, the child's
subscription starts again from the lower offset, and what was delivered is filtered out. We did not give each piece its own
subscription, because pieces would never join up again and the checkpoint would grow with the depth.

In the tests' model, with a round trip of 10 ms:

| history | default | eager |
|---|---|---|
| 24,481 partitions, 512 deep, all hashes | 6.1 s, 12.3 MB sent | 6.7 s, 15.7 MB |
| the same, a 500th of the hashes | 0.33 s | 2.4 s |
| 3,000 random reshards, all hashes | 0.9 s, 7.2 MB | 1.8 s, 10.2 MB |
| one parent's holders all gone | the merged child waits | the other parent's keys go on |

We expected eager to cost about nothing when all is well. It does not. Two parents never finish at the same instant, so it
throws away what it had fetched ahead at nearly every merge. It stays opt-in. Going ahead only when the other parent is
*failing* might remove that cost. We have not tried it.

## Turning to another holder

A sealed partition always has more to send, so a holder that has credit and is quiet for 400 ms is left. It is then the last
to be asked for 10 s, or deep lineage would pay that wait at every third partition. If every holder is distrusted, the
reader waits 3 s instead: the cluster is busy, and hopping would add to its work. An open partition may be quiet for ever,
so there the reader relies on pings, and on a replica without a leader sending it away.

At first a reader dropped a hint that named a leader whom it distrusted. Reading the node's code showed that a hint is sent
once, so after a restart the reader would have stayed on a follower until the next reshard. Following the hint blindly would
stall it each time that the leader is out of its reach. Now it pings the leader, and moves once that has answered.

### The slow node is also a home

On real nodes, readers that started just after a node was slowed by 500 ms lost 1.5 s, not 0.4. The model had not shown it,
since its fault came after the start. A ninth of them had that node as their home, and a reader asks three questions in a row
before it reads. Each answer came soon enough to pass for a sign of life.

Merging the questions would still leave 500 ms on top of the holder's 400. So a reader now leaves a home that has not said its first
word within 200 ms. It does so only once, since leaving again and again is how [a storm of handshakes](bugs/handshake-storm.md) began.
The last of 50 narrow readers finished after 0.70 and 0.75 s, against 1.55 and 1.94. With the node paused it was 0.7 s against 1.1.
Those are alternating runs on a busy machine, with no live writes.

## Memory

A reader gives each subscription *credit* for so many bytes. That alone does not bound its memory, since each of thousands
of subscriptions may overdraw by a record of a megabyte. Half the buffer is dealt out as credit, or [all of
it](bugs/small-buffer-half-used.md) while the application is waiting. A page that arrives when
the whole buffer is full is dropped, and fetched again later.

## Measured on real nodes

Five nodes and one reader. A million records of 200 bytes, in lineage 500 deep. Three runs each, on a machine with three times
as many busy threads as cores, so the times are rough.

| read | time | longest gap | reader's CPU a record |
|---|---|---|---|
| all hashes | 0.41 to 0.61 s | 14 ms | 160 to 210 ns |
| the same, eager | 0.62 to 0.87 s | 18 ms | 230 to 240 ns |
| a 2,000th of the hashes | 31 to 46 ms | 7 ms | |
| a holder paused midway | 0.50 to 0.93 s | 402 ms | |
| a holder killed midway | 0.41 to 0.66 s | 21 ms | |

The checkpoint at the end was 48 characters long.
