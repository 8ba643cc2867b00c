# Nodes were called down because their reports stopped at a cut

**Seen** in the simulator. With the controller in one of two zones that were cut from each other, the other zone's nodes were called down and up by turns, and some replicas moved off them for nothing.
The third zone reached both.

**Cause.** A node that cannot reach the controller reports through another voter. If that was the one in its own zone, it had no leader either. It sent its own requests round by the third voter, but kept those of others.

**Fix.** It passes their reports on too. They may take one such step, so two voters without a leader do not throw them back and forth.

**Test.** `nodes_that_are_cut_off_from_the_controllers_zone_alone_are_not_called_down`, with 9 and 30 nodes and a cut of 76 s.

**Cost.** During a long election, a report makes one more hop. The controller's answer still takes the direct way, so those nodes do not hear it.

**What failed on the way.** `acks_find_their_way_back_across_a_cut_between_two_zones` then missed its 5 s, in 5 seeds of 20. It had missed it in 1 before: being called down had kept some acks off dead links.
Those links were found dead one after another, a probe for each. Now each node that a probe is forwarded to checks its own link to the entry node at once, within its allowance of dials.

**Left.** That scenario still misses its limit in 1 seed of 38, with 5.4 s. With neither change it was 3 of 33, with up to 5.7 s. Without the allowance it was none of 39, but every replica might then dial every entry node when a zone is lost.
[That has since been fixed](a-lost-zone-was-found-node-by-node.md).
