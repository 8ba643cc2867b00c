# A quiet partition was never archived

**How it showed.** With a store and default settings, a restore kept none of 140,000 records that were 25 minutes old. `status` had said that nothing was on its way.

**Cause.** Only sealed partitions are archived, and by default one rolled only at 1 GiB. `status` and the metrics counted only sealed partitions.

**Fix.** [`backlog.rs`](../../crates/control/src/controller/backlog.rs) rolls a partition ten minutes after its first record, and gives that record's age to `status` and `/metrics`. These choices were reckoned, and only the chosen ones built:

| question | chosen | rejected |
|---|---|---|
| Where is the default? | In the controller, so old streams get it, and so does a cluster that is given a store later. | In new streams' settings. |
| From when does age count? | The last report in which the partition was empty, or after an election its opening. | Its opening alone: a partition that was idle for a week would show a week. The block's own time: replicas' snapshots do not keep the first. |
| How are many partitions bounded? | One roll a second, oldest first. That also spreads those that were made together. | An age of so many seconds as there are partitions: 600 would still pause in one tick. |

**Cost.** Up to 86,400 objects and map entries a day. Entries left the map only 4,096 of one stream at a time, once it had 8,192, which takes a stream of one partition 57 days. A hundred such streams would take 2 GB on a voter.
So a large map now makes pages of as few as 64, and these rolls stop, with a warning, before the map is so full that it refuses new streams. Kinesis's consumers see a shard end at each roll.

`StoreStatus` gained a field. The golden files count it as stored, since the map's answers have its enum, but the map keeps only the answers to changes, and never a status.

**Tests.** `quiet_partitions.rs`, with a mutant.
