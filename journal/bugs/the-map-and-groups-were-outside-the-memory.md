# The map and groups' offsets were outside `--memory`

A map with 150 MB of tags took its voters to 900 MB. With 94 MB of Kafka commits the metadata leader took 735 MiB, and each node 1.4 to 1.7 GiB after a restore.
Their limits were constants, whatever the nodes had, and each is held several times over: in two maps, their snapshots and logs, and in catalogues.

**They are charged,** since [the whole heap now is](the-limits-added-up-to-more-than-the-memory.md). But a follower must apply whatever was committed, so only a leader can stop them growing.

- **The controller weighs the map** (`control/src/controller/weight.rs`), with the changes that are on their way. Beyond a quarter of its `--memory` it refuses new streams, tags and Kinesis consumers, and `status` warns. A new stream
  must also leave each node's share of the open replicas, with the map, within half. Beyond three eighths it refuses reshards that are asked for. Without an object store it then also stops merging, and ignores a stream's wish to roll
  early. Splits, repairs, retention and rolls at the default size go on, so no write waits for this. New credentials are refused last, at a half.
- **A shard of the groups has a sixty-fourth.** The coordinator puts that figure in each entry (`Step::Room`, from cluster version 3), so every replica refuses the same things. New Kafka groups stop at three quarters of it, offsets at the whole and
  members at twice that. A tenant has half of each. A commit that takes no more room always succeeds. Native groups and members are refused at a limit for all streams together, which at the default is what one stream had.
- **Copies that have gone.** The cataloguer shares commits with its last catalogue, and all of a node's maps share a restore's. The map drops those once every shard has them (`Change::Inherited`, version 3), where it kept them for good.
  The changes that are kept for nodes that are behind come to 4 MiB, not 2,048 of any size. A whole map that arrives is not copied again.

With all that groups may now have, about 24 MB, the leader of nodes with 512 MiB peaks at 240 to 265 MiB, and at 340 to 440 after a restore.

**On the way.** The test of the restore first passed at 27 MiB: it had taken a catalogue that was still being written for a finished one, and so restored no groups. It now fetches each group's offsets.

**Tests.** `streams_with_the_most_tags_are_refused_before_the_map_fills_the_memory` and `the_most_offsets_that_groups_may_have_fit_the_memory_even_in_a_restore`, which failed at 686 streams and at 690 MiB.
The rules are in `control/tests/closed_loop/memory.rs`, `kafka_groups_grow_only_as_far_as_the_coordinators_memory_allows`, `many_streams_together_make_groups_only_as_far_as_the_coordinators_memory_allows` and
`a_restored_clusters_map_lets_go_of_the_offsets_once_the_groups_have_them`.

**Cost.** At the default, Kafka's groups have 32 MiB in all, about 350,000 offsets, where they had 128. A cluster that is upgraded with more keeps them, but needs more `--memory` before it can add any. A cluster without a store
that has 53,000 partitions of history can make no new stream. The leader takes the other nodes to have as much memory as it has.

**What is left.** Members could still [commit ever smaller ranges](members-filled-their-coordinators-memory.md). History without a store or a retention still grows by 2.5 KB for each full partition and each repair.

**A second reader** found three faults.

- **After an upgrade with over 16 MiB of Kafka offsets in a shard, no member could join its own group,** since members were measured together with the offsets. Nothing was dropped. Members now always have the shard's room
  to themselves. Test: `members_join_again_in_a_shard_whose_offsets_are_far_beyond_its_room`.
- **A restore dropped native groups in silence,** if their stream's groups had grown beyond where new ones are refused. It made them as new ones. From version 3 it keeps them all. Test: `a_restore_keeps_every_group_of_a_stream_that_had_no_room_for_more`.
- **A restore peaked at up to 498 of 512 MiB.** The first map, with all the commits, was also logged as a change, kept for nodes that are behind and sent to every node. A large one is now taken as a whole map is, and a catalogue's
  buffer is sized once. Twelve restores on busy cores peaked at 340 to 376 MiB.

A second restore, after the map has let go of the commits, has them too. The simulator could not check that, since its lineage walked all 2^40 ids of the first jump. `Step::Room` and `Change::Inherited` are written only at version 3 and have
golden lines, and a replica applies the room in the entry and never its own.

**A third reader** found that the first of those fixes had each join in a full shard look at every group, free of charge. One entry of short joins could take some 25 million steps, and a start would replay them.
That work now counts towards the entry's weight and the next snapshot. Test: `so_does_one_that_may_look_at_every_group`.

**Below version 3 a restore still dropped native groups,** six of 121 in `so_does_one_below_version_3`. How an entry is applied cannot change there, but its order can. Under those rules nothing grows once a stream is over its limit,
so it is within it without its largest group. The coordinator now puts the largest last, and replicas of release 0.2 make them all too. It costs nothing.
