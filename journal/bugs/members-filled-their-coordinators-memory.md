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

**Cost.** In a full shard a heartbeat's ranges are walked twice. A stream of over 128 partitions that has more than 16 groups there can be refused a commit, and so can a reader far back in a history that was much wider and is now in pages.

**What is left.** Members themselves. A stream may always have about 5,000 in a shard, so that others cannot keep its members out, and nothing tells a hostile one from an honest one. That is up to 3 MB for each stream and shard
while they send heartbeats, and a quarter of that in runs afterwards. Test: `known_issue_thousands_of_members_in_each_of_many_streams_outgrow_the_coordinators_memory`.

**A second reader** found that **groups that were only left over could stop the one in use, for good.** Once another stream had filled the shard, a stream whose old groups had more than an eighth of the room began above its allowance.
Every commit that cut anything was refused, which stops a member, and it met the same refusal at each start. What a stream has now counts up to a run for each partition in each group, beside that eighth.
Test: `nor_do_left_over_groups_of_their_own_stream_stop_them_there`. The cost is that a hostile stream can climb to that much, by one allowance at each election.
And progress that raised nothing was counted as a cut at the bounds of its member's share, so a member with nothing to commit could be refused. It no longer is.

Many groups that all *grow* in a full shard can still be refused. Allowing each of them a run for every partition at once would give a hostile reader of a wide stream the half million runs that it had before.
Test: `known_issue_dozens_of_groups_that_begin_on_a_wide_stream_are_refused_in_a_full_shard`.
