# A restore is a forced seal of all that the store lacks

## The problem

Losing the metadata majority had [no remedy](../force-seal.md#no-force-for-the-metadata-group), because a forced group could meet its old self.
A new cluster cannot: nodes already refuse other clusters. But the store's last catalogue is ragged. Some partitions have objects, their
neighbours and children do not, and the old cluster went on afterwards, or is running still.

## The ragged edge

| option | |
|---|---|
| Drop what is not archived, and open partitions over the edge that is left | The plan. It rewrites the children of partitions that are kept, and those may be in pages, which never change. A quiet child could also keep its parent out of a page for weeks. |
| **Keep every partition in the lineage, and empty those that are lost** | No link changes. A forced seal with no surviving log already does this, and readers, producers and Kinesis already cope with it. |

So `Map::restored` is the forced seal's own code: settle the intents, end each partition where its best log does, open successors. Salvage
then cost almost nothing, since it only supplies the logs. A partition counts as whole if a majority of its folders were salvaged intact.
A reshard that was under way [needs more than that](../bugs/a-restore-believed-old-folders.md#four-more-staged-by-hand).
If it is not whole its records are kept, and its descendants are emptied, so that each key has a prefix.
The exception is [a sealed partition that has lost every copy](../bugs/a-restore-emptied-all-that-followed-a-lost-partition.md).

## The claim is the restored catalogue

The plan had two steps: claim the next number to fence the old sweeper, and later publish the restored map before taking writes. But the
nodes of the new cluster are known before it exists, so the map can be made first, and one conditional write does both. A crash at any point
leaves a store that can be restored again, and each restore jumps again.

The new partitions are dealt out over the first voters. The controller evens that out as it would for any new nodes.

Routes' epochs jump too. A producer that outlives its cluster asks only for routes newer than those it has.

## Groups

Commits live in four other Raft groups, which the metadata leader may not belong to. Each shard's leader sends them to it once a period, and
a new leader starts from those in the catalogue that it follows. Putting them in the map would have sent every commit to every node.

## Testing it

A restored cluster is a second world in the simulator, with the old one running on inside it and sharing its store. A tenth of all seeds end
that way, at whatever moment the storm has reached. The checks are that each van has a prefix, that it covers everything that was called
archived, that every loss was reported, that no offset is used again, and that no orphan is left. In four of ten the folders are salvaged first,
often with one missing, and then nothing may be lost at all.

## Left out

At first the key table was in no object, and groups' commits were not salvaged. [Both are now](../bugs/numbers-were-forgotten-at-a-restore-or-a-forced-seal.md).
