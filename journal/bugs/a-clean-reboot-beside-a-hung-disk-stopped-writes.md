# A clean reboot beside a hung disk stopped all writes

**Found by** a review of bfbccf96.

**How it showed.** One node's disk hung, and the other two went on. One of those was stopped cleanly and rebooted, and nothing was saved from then on.

**Cause.** The hung node answered the last word before it had saved it, so the one that stopped named no witness. But it answers the next run only once a write is durable.

**Fix.** A last word is answered only once it is saved. A node with a hung or full disk is then like one that is down, and the third is named as the witness.

**Test.** `a_node_reboots_cleanly_beside_a_hung_disk`.

**Cost.** A clean stop waits for one sync on the other members, and for at most 0.7 s.

**What is left.** If a disk hangs only after the stop, or the other node has lost power, the groups wait for it as for one that is down. `status` does not then name it as the cause.
