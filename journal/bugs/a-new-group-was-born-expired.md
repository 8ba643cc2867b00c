# A new group was born expired

**Found by** an independent test of the core, with no fault. Release 0.3.0 has it too.

**How it showed.** While a partition expired twice a second, 15 of 182 new groups failed with "the checkpoint has expired" before their first record, and again when restarted. No plain reader did.

**Cause.** A group from the earliest record is made at the floor of that moment. Retention can move that before the first read. A plain reader follows the floor until it has a record, and a member did not.

**The attempt.** The member that had made the group followed the floor too, for the first hashes that it gained, if they were still there. None of 90 new groups then failed.
But an independent test started two members together, and both took themselves for the maker. One printed records and died before its first commit, and the other passed over the rest of that partition in silence: 20 groups of 20.
A commit at the floor does not show that nobody has read. A silent gap is worse than an error, so that was undone.

| option | why not |
|---|---|
| Make the group at offset 0, and let that mean the earliest | A group that was made on a young stream and then left would skip in silence. Release 0.3's members would fail |
| Follow the floor at every gain | Another member may have read part of that partition, and the group would have a silent gap |
| The group keeps the partitions that were open at its birth, and a set of the hashes that have had an owner | A member could cut that set into runs that nothing counts. The first member is granted every hash, so its id says as much |
| A member says in its heartbeats that it has read nothing, so that its successor may follow too | One that dies says nothing, and one that lives has nearly always read something by its second heartbeat |

**Fix.** The group keeps the partitions that were open at its [birth](../../crates/groups/src/birth.rs), and which member had its first grant. Only that member's assignments carry them, and only until it commits progress, leaves or is granted hashes again, which another may have had meanwhile.
The member follows the floor for its first gain alone, and not for hashes for which the application has given a place.

A reset to the earliest record is a birth too. It is the remedy for an expiry, and with 256 partitions that roll every ten minutes the floor moves every two seconds, so the remedy failed as the creation did.

Side by side on real processes, with 16 partitions that rolled ten times a second and a retention of 3 s, these failed before their first record:

| | before | after |
|---|---|---|
| new groups | 44 of 235 | 0 of 205 |
| groups that had just been reset | 113 of 225 | 0 of 186 |

**Left.** If the first member dies before its first commit, its successor is told of an expiry, as it must be: the group cannot know that the first had printed nothing.

**Tests.** `new_groups.rs` has the first member, the reset, the bound and the successor. `only_the_first_grant_of_a_new_group_follows_the_floor` has each way in which a birth ends.
