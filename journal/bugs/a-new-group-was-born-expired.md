# A new group was born expired

**Found by** an independent test of the core, with no fault. Release 0.3.0 has it too.

**How it showed.** While a partition expired twice a second, 15 of 182 new groups failed with "the checkpoint has expired" before their first record, and again when restarted. No plain reader did.

**Cause.** A group from the earliest record is made at the floor of that moment. Retention can move that before the first read. A plain reader follows the floor until it has a record, and a member did not.

**Fix.** The member that has made the group does the same for the first hashes that it gains, if they are still at that floor and its application gives no place of its own.
It goes only as far as the partitions that were open before it asked to join, so it passes over nothing that was saved after the group began.

| option | why not |
|---|---|
| Make the group at offset 0, and let that mean the earliest | A group that was made on a young stream and then left would skip in silence. Release 0.3's members would fail |
| Follow the floor at every gain | Another member may have read part of that partition, and the group would have a silent gap |
| The group keeps the partitions that were open at its birth, and tells each member | It would cure what is left. It needs new forms of the creation, the snapshot and the assignment, and was not built |

**Cost.** None.

**Tests.** `a_new_group_begins_at_what_is_left_of_the_history_from_before_it` and `a_new_group_does_not_pass_over_what_was_saved_after_it_began`.

## What is left

A member that finds the group made cannot tell it from one that was made long ago, and so fails. So does one that raced to make it at a later floor, and the maker for hashes that it gains later.
`known_issue_a_new_groups_second_member_begins_at_what_is_left` is expected to fail.
