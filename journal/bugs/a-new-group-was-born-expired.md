# A new group was born expired

**Found by** an independent test of the core, with no fault. Release 0.3.0 has it too. It is open.

**How it showed.** While a partition expired twice a second, 15 of 182 new groups failed with "the checkpoint has expired" before their first record, and again when restarted. No plain reader did.

**Cause.** A group from the earliest record is made at the floor of that moment. Retention can move that before the first read. A plain reader follows the floor until it has a record, and a member did not.

**The attempt.** The member that had made the group followed the floor too, for the first hashes that it gained, if they were still there. None of 90 new groups then failed.
But an independent test started two members together, and both took themselves for the maker. One printed records and died before its first commit, and the other passed over the rest of that partition in silence: 20 groups of 20.
A commit at the floor does not show that nobody has read. A silent gap is worse than an error, so that was undone.

| option | why not |
|---|---|
| Make the group at offset 0, and let that mean the earliest | A group that was made on a young stream and then left would skip in silence. Release 0.3's members would fail |
| Follow the floor at every gain | Another member may have read part of that partition, and the group would have a silent gap |
| The group keeps the partitions that were open at its birth, and tells each member | With a note of whether its hashes have had an owner, that would cure it. It needs new forms of the creation, the snapshot and the assignment, and was not built |

**Tests.** `known_issue_a_new_group_begins_at_what_is_left_of_the_history_from_before_it` is expected to fail. `a_new_group_does_not_pass_over_what_was_saved_after_it_began` bounds any later fix.
