# A restore made a young group skip

**Found by** a review. A group that is in no catalogue and no salvaged folder is made anew by its first member. With `--from latest` that is at the stream's end, so it skipped
whatever it had yet to read, and all that was written between the restore and that moment. Even a member that had kept running did so, though it knew better.

**Fix.** Such a member [looks once](../../crates/client/src/machine/member/landmark.rs) at the commits of its whole group. If it later finds the group missing, and offsets have jumped as only a restore makes them,
it makes the group there, or at its own later commits. Its own hashes alone would not do, since the first member to come back chooses for all. A group that somebody has deleted still begins anew.

**Test.** `a_member_that_outlives_its_cluster_skips_nothing_though_no_catalogue_has_its_group`.

**Cost.** One more call when a member that starts at the end joins. Other members' hashes repeat from where they were at that moment, which is after the last catalogue. No format has changed.

**A second reader** found that a group did come back, with all that it had read since, if it was deleted at any time after a restore that a paused member had outlived. That member went by the lowest commit that it knew, which was another's from before the restore.
Now offsets must have jumped past every commit, and further than the member's fences have: `a_group_that_is_deleted_after_a_restore_begins_anew`. Commits alone were tried first, and failed for a member that had made none since.
One that has not seen the group since the restore, or joined after it and has no later commit, still takes a deletion for a loss. It then repeats records, and skips none.
Both are open, and no fix was tried: `known_issue_a_member_that_has_not_seen_its_group_since_a_restore_undoes_its_deletion` and `known_issue_a_member_that_joined_after_a_restore_and_has_committed_nothing_undoes_a_deletion`.

## What has no fix

A member that has been started again remembers nothing. To the restored cluster it is then, byte for byte, the first member of a new group, which must begin at the end. The store is the same in both cases too.
The only way round is to hand out no record until a catalogue has the group. Then no such group could begin while the store is down, which is when most go uncatalogued. Nor would it help Kafka's consumers:
they choose the end by themselves, and need not tell the group before they read. `known_issue_a_restore_without_a_salvage_forgets_a_group_that_no_catalogue_has` stays.

**Another reader** of the fix for a group that was deleted after a restore found no way for it to take a lost group for a deleted one. That was by reading only.
