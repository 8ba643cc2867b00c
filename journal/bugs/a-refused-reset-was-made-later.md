# A group's reset that was refused was made later

**Found by** a review of bfbccf96. `group reset --from latest` began at a paused node, and was refused at another, since the group had a member. That member was stopped and the node woke. The group skipped up to 19,984 records.

**Cause.** A shard remembered a change's nonce only if it had succeeded, so a late copy of a refused one was judged afresh. So was a deletion, and Kafka's deletions and leaves.

**Fix.** [The shard](../../crates/groups/src/shard.rs) remembers its last 4,096 refusals too, and gives a copy the same answer.

**Tests.** `a_reset_or_a_deletion_that_was_refused_is_not_made_by_a_late_copy` and `a_snapshot_keeps_refusals`.

**Cost.** From version 3, an entry with such a change ends with a new step, so that older entries are applied as they were, and a shard's snapshot has a third part. Below version 3 the bug remains.

**Open.** A member's `Create` has no nonce. A tester stalled one until the group had been deleted, and the next member began at its old start: `known_issue_a_late_copy_of_a_members_request_makes_a_deleted_group_again`. A nonce for it is left to try.
