# Across a cut that follows no zone, relays were tried in turn

**Seen.** With 40 of 120 nodes cut from 40 others, a few writes of clients that cannot change nodes waited 5 to 9 s, in two runs of three. It was [left](a-lost-zone-was-found-node-by-node.md) by an earlier fix.

**Cause.** Half of the relays that an entry node reaches are on its own side. Each took about 1.4 s to find that out, and only then was the next one tried.

**Fix.** When a relay refuses or refers, or an ack comes back by another way, the entry node asks where the partition ends through six peers at once: [`scouting.rs`](../../crates/node/src/routing/scouting.rs).
Each asks every replica. The first peer that brings the answer is the partition's relay for 30 s, or until it fails too. These *scouts* are ordinary questions, so nothing changes on the wire, and no producer hears of their refusals.

**What failed on the way.** Scouts that went only to the replica which their relay took for the leader were all refused by the same deposed one. Scouting only after a refusal missed relays that got through by way of a follower.
And an entry node that was itself a replica on the wrong side did not use what its scouts had found. Each left waits of about 5 s.

**Test.** `a_wide_cut_that_follows_no_zone_holds_no_write_for_five_seconds`, which is the test of the known issue with the same 30 seeds. On 30 others the longest wait is 3.8 s.

**Cost.** Up to 24 small requests for each partition that is scouted for, and an entry node scouts for at most 32 a second. One that has far more partitions on the wrong side gets to them only at that rate.
After a slow election, a partition's writes may go by another relay than the usual one for 30 s. Relays dial no more strangers than [before](a-lost-zone-had-everyone-dialled.md).
