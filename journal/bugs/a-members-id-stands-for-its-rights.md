# A member's id from before version 3 stands for its rights

**Found by** a tester, from reading. **It is open, and has no fix.**

**Cause.** A Kafka group without offsets that is older than version 3 has only a checksum of its maker's rights. So that its other members are not locked out, it learns what to ask for from any request with a member's id.
Release 0.2 described such a group to every consumer. One who kept an id can speak first after the upgrade, and so open the group to itself and close it to those with other streams.

**Why it stays.** Release 0.2 kept nothing of a member's credential, so the stranger's heartbeat is the same as the member's own. To believe neither was the first design, and locked members out of their group at the upgrade.
The stranger could do the same before the upgrade, and can no longer once that member has been started again.

**Test.** `known_issue_a_stranger_who_learnt_a_members_id_before_the_safeguards_can_take_its_group`.
