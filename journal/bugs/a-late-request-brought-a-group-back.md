# A member's late request brought a deleted group back

**Found by** a tester, from a lead of a review. A new group's first member began at the end, and its connection stalled just as it asked for the group. It made that through another node.
The operator deleted the group, to read all again. The stalled copy then made it anew at the end, and the next member printed none of 1,000 records.

**Cause.** That request was the only change to a group that had no nonce.

**Fix.** A member does not know its cluster's version, so it cannot choose a new request. Its call's id is now random, and marked as a nonce. From version 3 the coordinator logs the change with that, and remembers it whether or not it made the group.

**Test.** `a_late_copy_of_a_members_request_does_not_make_a_deleted_group_again`, which replays a real member's request. It takes the place of an expected failure that sent release 0.2's.

**Cost.** A new kind of step in the groups' log. A request of which no copy was ever answered can still take effect late, once, as any change whose caller gave up may.
