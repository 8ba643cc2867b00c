# The upgrade locked a member out of an older Kafka group

**Found by** a review of bfbccf96. A group without offsets had two members, and the second's credential was the wider. After `upgrade --to 3` it got `GROUP_AUTHORIZATION_FAILED`.

**Cause.** From version 3 such a group is open to credentials that cover its maker's. An older one has only a checksum of those, so it admitted only the very same list.

**Fix.** The group learns what to ask for from those who are in it: the streams that its maker, and each member that it hears from, all have. A member is known by its id, which is random, and told only to those whom the group was open to.
The coordinator notes that in a step of its own, ahead of the request, so old entries are applied as they were.

**Test.** `a_group_from_before_the_safeguards_keeps_its_members_and_takes_their_like`.

**Cost.** A new step in a coordinator's log, at version 3. If a member has fewer rights than the maker, the group stays open to its like.
One that shares no stream with the others is still refused, or the group would be open to all. So may a newcomer be until the members' next heartbeats.
