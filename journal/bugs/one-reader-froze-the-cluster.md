# One stream's reader froze the cluster, and restarts replayed it

A review did it in two ways, with the right to read one stream.

**Kafka joins.** To see whether a join suited a group, each of its 16 protocols was looked for among each member's 16. With 6,000 members, 200 KB of refused joins a second held other streams'
writes for 11 s. They were in the log, so a restart took 20 s more.

- A group now counts how many members have each protocol (`groups/src/kafka/takers.rs`). The counts follow from the members, so no format and no outcome changes.
- What does still look at every member, such as the search for a static member's instance, is charged for by the coordinator.
- That work also counts towards the next snapshot (`StateMachine::work_of`). Before, only bytes did, so short and costly entries could pile up for a start to replay.

**Checkpoints.** A question about lineage walked its checkpoint's runs once for each partition. With 400,000 runs and 900 partitions, writes waited 10 s. The runs are now walked once, into a
tree (`control/src/map/progress.rs`), and a checkpoint of over 1 MiB is refused.

Tests: `a_refused_join_does_not_look_at_every_member`, `a_join_that_does_look_at_every_member_brings_a_snapshot_nearer`, `a_checkpoint_with_more_runs_than_any_reader_has_is_refused`,
and for the tree's answers `it_agrees_with_a_walk_of_the_runs`.

The cost: static members are let into a group of 1,000 at about 1,600 a second, and large groups' shards take snapshots somewhat sooner.

**A second reader** ran both attacks again, and no write waited over 0.3 s in the second. It looked for other state that a reader can make costly to keep, and found [the groups' size](the-map-and-groups-were-outside-the-memory.md).
