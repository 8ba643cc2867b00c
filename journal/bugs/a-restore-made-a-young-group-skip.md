# A restore made a young group skip

**Found by** a review. A group that is in no catalogue and no salvaged folder is made anew by its first member. With `--from latest` that is at the stream's end, so it skipped
whatever it had yet to read, and all that was written between the restore and that moment. Even a member that had kept running did so, though it knew better.

**Fix.** Such a member [looks once](../../crates/client/src/machine/member/landmark.rs) at the commits of its whole group. If it later finds the group missing, and offsets have jumped as only a restore makes them,
it makes the group there, or at its own later commits. Its own hashes alone would not do, since the first member to come back chooses for all. A group that somebody has deleted still begins anew.

**Test.** `a_member_that_outlives_its_cluster_skips_nothing_though_no_catalogue_has_its_group`.

**Cost.** One more call when a member that starts at the end joins. Other members' hashes repeat from where they were at that moment, which is after the last catalogue. No format has changed.

**A second reader** found that a group did come back, with all that it had read since, if it was deleted at any time after a restore that a paused member had outlived. That member went by the lowest commit that it knew, which was another's from before the restore.
Now offsets must have jumped past every commit, and further than the member's fences have: `a_group_that_is_deleted_after_a_restore_begins_anew`. Commits alone were tried first, and failed for a member that had made none since.

## A deletion was taken for a loss

A member that had not seen the group since the restore, or had joined after it and committed nothing, still brought a deleted group back. Offsets cannot tell it which has happened.

**Fix.** A restored cluster's shard [remembers the groups that it has deleted](../../crates/groups/src/deletions.rs), and says so when it is asked to describe one. A member asks that before it makes a group at its old commits.
No request is new, so a node of 0.2 answers as before. The next restore does not inherit the list: a group may have been made again since the catalogue, and would then skip.

**Tests.** `a_member_that_has_not_seen_its_group_since_a_restore_does_not_undo_its_deletion` and `a_member_that_joined_after_a_restore_and_has_committed_nothing_does_not_undo_a_deletion`. They replace two that were expected to fail.
The second of those looked only at the member's offsets, and is now played on real processes.

**Cost.** One more call, for such a member only. From version 3, the snapshot of a restored cluster's shard may end with up to 4,096 names.

**Left.** An older deletion is forgotten: `known_issue_a_member_can_sleep_through_more_deletions_than_a_shard_remembers`.

A second reader looked at the two other cases, and wrote their tests but no fix. In each, two histories leave the member and the cluster with the same state, and call for different starts. The member takes the one that repeats records, and not the one that skips them.

| the deletion was | one history | the other |
|---|---|---|
| before the restore, and after the last catalogue | The group is made, read and deleted, and the cluster is lost. It should begin at the end. | The same, without the deletion. It must go on from its commits. The store is the same, and the member was paused. |
| before the last catalogue | The group is deleted, that is catalogued, and the cluster is lost. It should begin at the end. | After that catalogue, another member makes the group again and falls behind. To begin at the end would skip its records. So even a catalogue that listed deletions would not tell the old member where to begin: it could only stop it with an error. |
| after a restore, below version 3 | A node of release 0.2 applies the deletion, which leaves nothing in its shard. | The restore never had the group. Until version 3 such a node may lead any shard, and it refuses a snapshot with more in it. |

The last needs a restore onto nodes of 0.2, since a restore switches on its nodes' version.
Tests: `known_issue_a_member_that_sleeps_through_a_deletion_and_then_a_restore_undoes_the_deletion` and `known_issue_below_version_3_a_restored_shard_does_not_remember_a_deletion`.

**An attempt.** The member was made to stop with an error wherever it cannot tell, and was run on real nodes. In the first row it cannot tell even if it has never been paused: a cluster that is dead and one that has expelled it out of its reach are equally silent.
So a member that kept running through a plain restore was stopped, and its group read nothing more. That breaks the promise that readers carry on through a restore, in every restore that loses a group, to prevent repeats that need a deletion and a second fault as well. It was undone.

## A short jump was taken for no loss

**Found by** a tester, from reading. Offsets now jump by the clock, so a cluster that goes back to a backup within 37 hours of a move or another loss jumps too little for the member's rule. It took its group for deleted, and skipped to the end.

**Fix.** From version 3 the member need not judge. A shard that has gone on after a loss says of a missing group either that it has deleted it, or that it may be lost.
A second tester showed that only a deletion since the latest loss may count, since the lost history may have made the group again.

**Test.** `a_member_skips_nothing_when_a_cluster_goes_back_to_a_backup_twice_in_a_day`.

## A member that had been started again

It remembers nothing. To the restored cluster it is, byte for byte, the first member of a new group, so it began at the end, and skipped in silence.

**Fix.** It no longer guesses. For a week after a restore, or a loss that an operator agreed to, a member makes a missing group of an older stream only at the earliest record, or where it knows that the group was.
Otherwise it fails, and says to make the group with `group reset`.

**Test.** `a_member_that_is_started_again_after_a_restore_does_not_guess_where_its_group_was`.

**Cost.** In that week a group that is really new needs that command too, unless it starts at the earliest record. Making such a group takes one more call at any time, and three after a loss. One request is new. An earlier build's node would hang up on it, as a tester found, so the member first asks for the build, and there begins the group as before.

A later reader saw that the node answered that question from its own map, which may be from before the loss. The member then made the group at the end after all.
A node that would say no now asks the controller, so in a cluster that has ever had a loss, making such a group needs the metadata group. The test is `a_node_whose_map_is_from_before_a_loss_…`.

## Members that stayed away for a week

**Found by** a reading of the code. After the week, a missing group was taken for a new one again, so a monthly job began at the end, and skipped in silence.

**Fix.** The limit is gone. The only other way is to hand out no record until a catalogue has the group, and then no such group could begin while the store is down.

**Cost.** On a stream from before a loss, a new group that does not start at the earliest record now always needs `group reset`. A later move of the folders makes every stream count as from before.

**Test.** `a_missing_group_is_not_taken_for_a_new_one_a_month_after_a_loss`.

## What has no fix

Kafka's consumers choose the end by themselves, once they are told that there is no commit. Every new Kafka group asks just that, and so does the tool that would reset it. `known_issue_a_restore_without_a_salvage_forgets_a_group_that_no_catalogue_has` stays.
`test_a_group_that_no_catalogue_has_does_not_begin_at_the_end` is its twin for Kafka. A member that kept running may show an id of the lost cluster.
But so does every listener that begins at the end and never commits, whose group is in no catalogue. To tell it offset 0 would replay all history to those, and to refuse it would stop them at every restore.

**An attempt** went by commits, which listeners do not make. A stranger to a missing group was told to join again, so that it would commit first, and that commit was kept.
One real member of each library was paused through a restore, after which ten records were saved. Java and kafka-python got all ten, KafkaJS seven, and librdkafka and Sarama none.
It could not help a group's second member either, which finds the group made again by the first. So it was undone: it mends too little to be worth taking commits from members that have been expelled.

**Another reader** of the fix for a group that was deleted after a restore found no way for it to take a lost group for a deleted one. That was by reading only.

Kafka's groups [now wait for an operator](../object-store/after-a-restore.md#groups-without-commits), listeners too.
