# A new idempotent producer needed the metadata group

**Found by** a review of bfbccf96. With two of three voters down, a producer that started saved nothing in 40 s, in a partition that had its majority.

**Cause.** Each id came from the metadata group, and none was kept, since a topic that is made again takes an older id for one that it may have forgotten.

**Fix.** A node keeps [1,024 spares](../../crates/client/src/producer_ids.rs) for each credential that may write, and renews them hourly while clients ask it for metadata.
It gives one only when the group has not answered for 3 s, so nothing changes otherwise. Its producer is then like one that was already running.
A random id was rejected: slots tell whom they may have forgotten by ids that only rise.

**Test.** `a_producer_gets_an_id_of_its_own_without_the_metadata_group`.

**Cost.** An entry in the metadata log for each such node and credential, each hour. A producer that starts in an outage waits 3 s.

**Left.** A node has no spares if it has started since the outage began, or has had no client of that credential for twelve hours, or has given them all.
The producer then waits, with an error that it retries, until it asks a node that has some or the group is back. `known_issue_a_producer_gets_no_id_without_the_metadata_group_or_spares` shows it.
