# Forcing a seal: in the map, not in the group

## The problem
A partition whose majority is gone for good blocks its range. An operator must be able to go on without it. Records may
be lost, but nobody may be given a wrong answer, the partition may be in the middle of a reshard, and the "lost" nodes
may come back.

## Two designs
We compared them on paper, and built only the second.

**Shrink the Raft group to the survivor**, as other systems do, and let it roll in the usual way. It reuses the most. But
the survivor may lack a `Seal` that the lost majority committed. It would then abort an intent whose children have
taken writes, and whose other parent has sealed. It would also tell producers "not stored" for records that readers saw.

**Make the seal in the map.**
1. One change *condemns* the partition and all others in its pending intent. Their replicas stop for good.
2. Each survivor replays its whole log, committed or not, and reports how it would end, once that is on its disk.
3. A second change takes the best log of each partition, by Raft's order. If any of those shows a seal or an opened
   child, the intent counts as sealed, and otherwise as aborted. Whatever is then open is sealed, and gets a successor.

Stopping the healthy partitions of the intent too costs them a pause, and leaves only one case to handle.

## Why no answer is wrong
- **Readers** may hold checkpoints beyond the surviving end. A successor starts 2^32 offsets further on. With the gap
  set to zero, the real-process test's resumed reader silently skipped all 100 new records.
- **Producers** are told "unknown" for records in doubt. The surviving table would often be right, but cannot be known to be.
- **Nodes that return** find the partition condemned, and start no replica. If their log goes past the chosen ending,
  they fetch the file instead of making it.
- **`key_seq`** tables start empty. The survivor's table could be behind the vans, and would then refuse them for ever.
  The price is that a resent reading may be stored twice.

## How it was tested
In the simulator, a majority of the decider, the partner or a child loses power at each millisecond of a split and of a
merge. The seal is forced, the nodes return, and every promise is checked. The suite has 120 such runs, and we ran 2,400
once. None failed. Many need no force, or find no two nodes to kill. Two tests on real processes cover a survivor that
lagged, and no survivor.

Our wrong guess: we expected a majority lost early in a split to end as a rollback. It never did. The surviving leader
had always gone on to append an uncommitted `Seal`. Only a majority lost *before* the intent reaches the rollback, and
we saw that only because the test insists on both branches.

## Limits
- If the lost nodes are in fact running, cut off together with a producer, they go on acknowledging writes that will be
  thrown away. No protocol can reach them. The command says to switch them off.
- It needs the metadata group. A cluster of three that loses two nodes has lost that too, and has no remedy.
- The chosen survivor is the only holder until the file has been copied.
- Taking the whole of the best log [proved wrong](bugs/a-forced-seal-moved-hid-and-dropped-records.md) without a majority.

## No force for the metadata group

Every node has the map, so it looks easy to found the group again from the newest copy. We did not build it, for three reasons.

- **The newest copy may be on a node that is down.** It may know of a split that has since been decided in a partition's own log. The new
  group would hand out the children's ids again, and nodes would take one partition's saved records for another's.
- **Nothing fences the old voters.** A forced seal is safe because the map overrules the partition. Nothing overrules the map. If two old
  voters came back, there would be two maps with the same indexes, and nodes tell which is newer by the index alone.
- **A ledger has no other copy.** A lagging survivor would move commits back, and give out a fence that is already in use.

A safe command needs a generation in every map index, hello and fence, and the word of every node that is left. That is a change to the whole
protocol, for a case that five voters make rare. [The operators' page](../docs/recovery.md#losing-the-metadata-groups-majority-for-good)
says what to do instead.
