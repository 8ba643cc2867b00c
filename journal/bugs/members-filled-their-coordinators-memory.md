# Members filled their coordinator's memory

A group's offsets are runs of hashes, and a heartbeat can cut them into more. Only each stream's groups were bounded, at half a million runs in each of four shards, whatever `--memory` was. So whoever could read a few streams
could take the coordinators past it. A probe, a reset, and keeping scraps of another member's share did the same.

**What we did not do.** A limit for the whole shard would refuse honest commits, which cut runs too. So would a fair share of the shard, once the attacker had six to twelve streams. That swaps a full memory for a dead billing job.
Nor can each cut be checked against the partitions' bounds, since a member may start from a checkpoint with the bounds of any earlier share.

**The fix** (`groups/src/growth.rs`). Honest cuts can be counted, though: they lie at the bounds of partitions and shares. Nothing changes until a shard has twice its room. From then on a stream may grow by 128 runs for each of its groups,
8 for each member and 16 for each partition in the map, whatever other streams do. Each of those is already charged for at least that much. A step that cuts nothing always goes on. The coordinator decides before it proposes,
so no format changes, and it holds at any cluster version. A new coordinator counts from what a stream has, but from no more than an eighth of the room, or each election would allow as much again.

**Tests.** `members_that_commit_ever_smaller_ranges_do_not_outgrow_the_coordinators_memory` and `nor_do_resets_to_such_ranges` fail without it.
`honest_members_go_on_in_a_shard_that_another_stream_has_filled` fails with a plain limit.

**Cost.** In a full shard a heartbeat's ranges are walked twice. A reader far back in a history that was much wider, and is now in pages, can be refused a commit there.

**What that left.** Members themselves. A stream may always have about 5,000 in a shard, so that others cannot keep its members out, and nothing tells a hostile one from an honest one. That is up to 3 MB for each stream and shard
while they send heartbeats, and a quarter of that in runs afterwards.

**A second reader** found that **groups that were only left over could stop the one in use, for good.** Once another stream had filled the shard, a stream whose old groups had more than an eighth of the room began above its allowance.
Every commit that cut anything was refused, which stops a member, and it met the same refusal at each start. What a stream has now counts up to a run for each partition in each group, beside that eighth.
Test: `nor_do_left_over_groups_of_their_own_stream_stop_them_there`. The cost is that a hostile stream can climb to that much, by one allowance at each election.
And progress that raised nothing was counted as a cut at the bounds of its member's share, so a member with nothing to commit could be refused. It no longer is.

Many groups that all *grow* in a full shard could still be refused. Allowing each of them a run for every partition at once would give a hostile reader of a wide stream the half million runs that it had before.

## Both of those

**Groups of a wide stream** are now allowed a run for each open partition, and pay for it when they are made. Beyond the 16 groups and 128 partitions that every stream is allowed, all streams' reservations in a shard must fit its room.
So the refusal comes to a new group, and not to a job that is running. Tests: `dozens_of_groups_that_begin_on_a_wide_stream_go_on_in_a_full_shard`, which was expected to fail, and `a_wide_stream_gets_no_more_groups_than_there_is_room_for_their_commits`.

**Members** ([`crowds.rs`](../../crates/groups/src/crowds.rs)). Once they have the shard's room, a stream may add more only up to its share. An equal share would not do, since nobody is put out: streams that came one after another would take
a half, a third, a quarter, without bound. Among *n* streams it is therefore 1/(*n*√*n*), and at least 8. Tests: `thousands_of_members_in_each_of_many_streams_do_not_outgrow_the_coordinators_memory`, which was expected to fail,
and `nor_do_those_of_streams_that_come_one_after_another_and_they_shut_no_other_out`.

The coordinator decides both before it proposes, so no format changes.

**Cost.** By default a shard has room for about 2,000 groups of 256 partitions, or 80 of 4,096. Someone who keeps 32,000 members alive in a hundred streams holds other streams to 30 in that shard, where they had 5,000.
A stream that splits beneath hundreds of groups is granted runs that were never reserved, up to its old limit of 16 MB in each shard. That is chosen: the other way stops honest jobs.

**A second reader** found no honest group that is refused beyond those costs. Both rules also hold below version 3. Neither touches a group that exists or a member that has joined, but a member that restarts joins anew.
