# A drain ended before the last change of voters was over

**Seen** by a second reader, and then in the simulator. A leader reported its new voters as soon as it had applied the change. Until the entry after it is committed, the others may not know, and an election may need the voter that left.
The window is usually milliseconds.

**Fix.** A leader reports a group's voters only while they are settled.

**Test.** `a_drain_waits_until_the_last_change_of_voters_is_over`.

**Cost.** A group that cannot commit that entry for 2 s is said to have no leader.
