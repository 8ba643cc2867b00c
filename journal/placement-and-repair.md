# Placement and repair: small policies over one survey

## The problem
Partitions must leave dead, wiped, full, slow and draining nodes with no operator, and a restart must set off nothing.
The controller can be replaced at any moment, and every report may be late, lost or doubled.

## Decisions
**The controller remembers nothing that matters.** A move of a sealed file is two changes in the map: add a holder,
and later drop one. The map refuses a drop that would go below the partition's count, and the controller asks for it
only once the full count of others have reported the file. A new controller finds the moves by their spare holder.

**Which incarnation is newer?** A node that starts with an empty folder draws a new id, and is a new *incarnation*. Ids are
random, so they cannot say. We first meant to keep a list of superseded ids and ignore them for ever. Two cases broke that
on paper. A late first report from an incarnation that never registered would supersede the live one for good. And a node
that is wiped, and then restored from a backup, would never be let back in. Now a replaced incarnation, or a run of one,
comes back if it has seen the map entry that replaced it, which a late report cannot have.

**Refusals go through the log.** A request may be duplicated between nodes. If "partition is busy" were answered from
memory, the duplicate could split the partition after the client had been told no.

**"Healthy" waits for the next round of reports**, at most 0.8 s. Otherwise a script that kills a node and then waits
for health is told "healthy" at once. Above about 40 nodes reports are rarer than that, and health may be up to 2.4 s old.

**Three timers.** After 2 s of silence a node gets nothing new. After 10 s more its open partitions roll and its votes
move, which is cheap. After 30 s its sealed files are copied, which is not. A superseded incarnation waits for none of
them. Silence counts only while this controller was listening. These values are judgement, not measurement.

**Retention goes by the median of the nodes' clocks**, from the moment of the seal. One clock that is a year fast, the
controller's own included, deletes nothing. [A slow one did, at first.](bugs/one-slow-clock-deleted-history.md)

**Placement is a plain scan** for the fittest node, in the least used zone, with the least load. The model's day of
1,000 nodes and about 4,000 partitions, 155 simulated seconds, runs in about 6 s, model included, so we built no heap.

## What the closed-loop model found
- Rebalancing chased dips. After a three-second stall, rates came back node by node, and three partitions rolled for
  nothing. A node must now be underloaded for 3 s.
- With one line at 75% of the mean, a new node was filled to just over it, and noise later took it under again: one
  needless roll in 300 s. Filling now starts under 70% and goes on to 90%.
- A stream made straight after `init` landed on the founders, because they had all reported and the others had not yet
  joined. A new controller now listens for one and a half report intervals first.

In the model, a wiped node of three gets 4,824 sealed files back in 6 s. That measures the controller's pacing (512
files on their way to a node at once), not any disk.

## Slow nodes
A node's delay is the round trip to it plus its sync time, timed on frames that are sent anyway. Each node reports the
peers whose *least* delay since its last report was over 20 ms and four times the median. Two such reports for 2 s make
a node slow. It then loses its open partitions, and gets none for 60 s, since an empty node always looks fast.

Two mistakes were caught while writing that. A zone that is just far away would have been emptied, so a whole zone is
never slow. And a wiped node that was slow because it was busy copying would have been refused the rest of its files, so
a slow node still takes repairs when there is no other.

## On real processes
One run each: six nodes, 3,000 records a second, on a machine with three times more work than cores. Times are rough.

| fault | what happened |
|---|---|
| the metadata leader dies for good | rolls and new voters after 12 s, files copied after 32 s, healthy after 34 s |
| one node's syncs take 100 ms | its partitions rolled away; ack p99 went 49, 208, and from 5 s on 49 ms |
| one node's traffic is delayed 100 ms | its partitions rolled away, but ack p99 went 123, 362, and stayed at 274 ms |

The last is a miss. The likely cause is that clients which are connected to the slow node go on relaying through it.

## What the map costs
With 45,000 sealed partitions, in one run: 20 MB of memory, a snapshot of 5.7 MB that takes 34 ms to encode, 3 µs to apply
a reshard, and 0.2 ms for a reader's lineage question that scans them all. The memory is more than we would like on every
node. Each partition is a struct with three small vectors, and packing the sealed ones is the obvious next step.
