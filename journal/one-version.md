# Serving at one version

**Problem.** After an upgrade from release 0.3 a cluster stayed at version 4 until an operator switched, with 22 listed faults, and 8 of the 69 open losses and wrong answers existed only there.
267 lines in 108 files checked or carried a version. A fifth of the random seeds, and every test of the controller's closed loop, ran at version 4, which no new cluster had.

**Decision.** The cluster serves only at version 6. An upgrade stops it once, as [the one from release 0.2](migration.md) did. [The architecture](../ARCHITECTURE.md#the-path-of-a-migration) has the steps.

| question | chosen | what lost, and why |
|---|---|---|
| How replicas come to agree | The migration's entry carries the leader's map, and each shard's first entry its state | Each replica migrating its own. A field that is new in this release is filled when old entries are replayed, and is empty in an old snapshot. So the result would depend on when each replica last took one, and every new field would need a check of the version |
| Which partitions roll | All that the older build planned, by one id in the map | Those whose leaders report flat blocks, as before. An empty child of release 0.2 has none, and so doubled a Kinesis retry. A log with two releases' records would also have to be kept apart entry by entry |
| Release 0.2's rows of Kafka's producers | The leader reads its log, and amends the copies that it sends to the child | Amending its own table, as a salvage does. The replicas' sealed files would then differ |
| Most voters are gone | Nothing is served. Salvage and restore | `--migrate-now`, which served on the old map for good. It alone kept the writer of flat blocks and every old rule alive |
| Gateways that are deployed first | Opening a producer goes on for as long as older nodes keep answering | Making every call wait. `tidelog status` would hang against an old cluster, and say nothing |
| Tests of old data | Recorded disks, from which the simulator starts | Nodes that pose as an old build, which need every old writer and every old rule. Freezing a copy of the old state machines would take over 10,000 lines |

## Starting the simulator from disks

The checks judge from above, so disks alone are not enough: a checker that has not seen a seal calls its child illegal, and knows of no record to demand.
A sample therefore also has the last map, the seals, each write with its answer, and the offsets and digest that each partition had after each entry. The last makes every such scenario a comparison of this build's replay with the recording build's.
Serialising the checker itself was weighed and dropped, since any change to a check would have spoilt every sample.

Clients cannot be saved, and need not be: no native client outlives the upgrade. A scenario in which both builds must run, such as a node that goes back, takes this build to a version 7 that does not exist.
The random search does the same in a tenth of its seeds. Its migrations used to begin below version 4, and so never met a transaction or a compacted topic.

**What that gives up.** A sample has one to four runs, where a posing node had any number of seeds before the stop. The random search no longer makes old data at all.

## Wrong guesses

**That a check of the version guards only against old nodes.** A new cluster's map has no version until its first entry. One check had also kept the first leader from proposing anything ahead of that entry, and without it new clusters did not start. It now asks whether the map has begun.

**That replays of an old log give equal maps.** The simulator found replicas that differed at old indexes, in fields that this release added. That is the case for which the migration's entry carries the whole map. The checker now compares old maps by the fields that they had.

**That only a read's calls need pass while a topic waits for its read.** After any trouble a slot's queue sends a probe first, and an heir that is still reading its ancestors is such trouble. The probe was refused as a write, so the read timed out. Probes now pass too.

## The outage

`scripts/upgrade-outage` was run twice, from version 5, with 256 partitions and 4 million keys. The machine had 32 cores and a load average of about 105.

| the three nodes ran on | outage |
|---|---|
| four cores, with little else on them | 9.1 s, of which the stop took 2.1 |
| any core, so that each loop waited for one over half of the time | given up after 3 minutes, with 16 partitions rolled |

In the second run all 256 rolls sent their key tables at once. Nodes took each other for down, and 1,739 rolls were rolled back in 80 s, each losing what it had sent.
A migration could have four times the usual number of intents, and its rolls do not rest after a failure.

Now that is only where it starts. Each rollback halves the number, down to one, and each success adds one, so a single crash costs only a few rounds. A rest after each failure would not have helped, since rolls that fail together also wake together.
With room for only one, a partition that always fails could keep it. So the rolls take turns, and other reshards take none of their room.
This was tested in the controller's closed loop, whose nodes finish nothing while there are too many intents. The starved run above was not repeated.

## A third form of receipt

From commit bfbccf96, `test_no_retry_of_an_sdk_is_stored_twice` found 9 of 184 records stored twice. The builds of version 3 before commit 1485dfaf hashed a record's place into its receipt, and later ones combine the two by exclusive or.
So such a build's shards have the receipts, and a retry asks for others. Since their tables were not empty, they were spared [release 0.2's doubt](bugs/the-migration-doubled-kinesis-retries.md).

| option | why, or why not |
|---|---|
| The gateway asks for this form too | It does not know which build came before it, so every retry in the half hour after any start would pay another round trip |
| The same, only if the map says that it migrated from version 3 | It was the plan, and would answer such a retry as saved. But those builds also dropped receipts without a trace, so a retry whose receipt had made way would still be stored twice |
| **Doubt what any build before release 0.3 has stored, whatever its table holds** | Chosen. It deletes a condition, and covers both. A retry with the present form is still recognised first |

The cost is release 0.2's: such a retry fails as in doubt, and in a young or idle shard so do all retries for 15 minutes. No release is of version 3.
The test is `a_retry_of_what_an_early_build_of_version_3_stored_is_not_stored_again`, on a folder that commit bfbccf96 wrote.
