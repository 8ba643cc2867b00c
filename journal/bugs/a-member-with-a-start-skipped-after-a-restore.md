# A member with a start time skipped records after a restore

**Found by** a review of bfbccf96.

**How it showed.** A group was younger than the last catalogue, so a restore lost it. Its running member had `--from TIME`, made the group anew there, and skipped 15,632 of 20,000 records.

**Cause.** Only a member that starts at the end remembered where its group was. And its start was taken for the stream's end, in judging whether there had been a restore.

**Fix.** Every member remembers it, but one that starts at the earliest record and so can skip nothing. The end is asked for apart.

**Test.** `a_member_with_a_later_start_of_its_own_makes_its_group_anew_where_it_was`.

**Cost.** One more question for such a member, when it joins.
