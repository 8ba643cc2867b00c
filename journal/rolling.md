# A partition rolls, and never changes its members

*Written afterwards, from the code, its history and other entries. The choice came from the starting design, and `Roll` is in the first commit, `7c69e06`.
Changing a partition's members was never built, so the two were never timed against each other.*

## The problem

A partition has to leave a node that is dead, wiped, slow, full or draining, and load has to reach a node that is new. All of that happens while partitions split and merge.

## Options

The starting design gives the reasons for the last. The rest of this table is hindsight.

| to move a replica | load moves | needs |
|---|---|---|
| add a learner, catch it up, promote it and remove the old voter, as Raft usually does | after the partition's log has been copied | changes of members and snapshots sent between nodes, and rules for when either meets a split or a merge |
| the same, but the newcomer starts at the end of the log | soon | all of that, and replicas that each hold a different part of one partition |
| **seal the partition, and open one child with the same range on other nodes** | at once, and no record is copied first | nothing that a split does not need already |

The last is a *roll*. It is [a reshard](../docs/internals/resharding.md) with one parent and one child, so it has [the same commit point](the-seal.md) and the same tests. A partition is in one reshard
at a time, and that is the only rule needed to keep a repair and a merge apart.

What the parent holds is then a file that never changes. Restoring its third copy is [plain copying](mending-files.md), which no write waits for. So the two halves of a repair have
[their own timers](placement-and-repair.md#decisions). In one run a dead node's open partitions rolled after 12 s, and its files were copied after 32.

## What else it came to do

[`rolls.rs`](../crates/control/src/controller/rolls.rs) has most of the reasons to roll, and none needed a protocol of its own.

- It caps a partition's size and age. So retention deletes whole files, and [the object store](object-store/archiving.md) takes only what is sealed.
- It [empties the table of producers](tables-and-the-memory-limit.md), since a child [inherits none](deduplication.md).
- It puts replicas back in different zones and on different machines.

## The evidence came from the groups that do change members

The metadata group and the groups that hold consumers' state cannot be sealed, so they [change members one at a time](raft-library.md#membership). The simulator found these there,
and none of them can happen to a partition:

| bug | harm |
|---|---|
| [A former voter came back with no log](bugs/returning-voter-had-forgotten.md) | two histories were committed |
| [A removed voter deleted its log too soon](bugs/removed-voter-left-too-soon.md), and so did [one with an old dismissal](bugs/old-dismissal-deleted-a-voters-log.md) | the group stopped for good |
| [Replacing a voter left only two](bugs/replacing-a-voter-left-only-two.md) | the same, when one was wiped |
| [Only a learner had the longest log](bugs/learner-had-the-longest-log.md) | nobody could be elected |
| [A leader applied its own removal](bugs/leader-applied-its-own-removal.md), and [a newcomer its snapshot](bugs/snapshot-applied-before-it-was-durable.md) | a panic |

So rolling did not spare us that code. It keeps the records out of its reach.

## What it costs

- **Writes pause for two commits,** where a change of members need not pause them, and every producer and reader of the range is redirected. A split or merge pauses them for
  [about 4 ms](key-table.md#measured) on an idle machine.
- **The key table is copied to all three replicas,** even if only one node changes. One of 1 GiB [took 23 s](fixed-limits.md#rolls-of-large-tables-wait-for-progress-not-by-size) in an unoptimized build. Writes go on meanwhile.
- **Lineage grows when load does not change.** Each sealed partition stays in the map until retention deletes it, which is one reason for [pages](object-store/pages.md).
- **Kinesis's clients see it,** as a shard with one child. A KPL that aggregates [doubles a few records](../docs/kinesis.md#clients) at each. Kafka's clients see only [slots](slots.md).
- **A roll needs the parent's majority,** as a change of members would. Without one, only an operator's [forced seal](force-seal.md) goes on.
