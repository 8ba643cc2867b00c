# Giving up a witness forced a needless seal

**How it showed.** `a_witness_that_has_died_is_given_up_and_nothing_is_lost` failed on its seventeenth seed. The partition had a leader again, and was sealed by force 7 ms later. No record was lost, but its offsets jumped.

**Cause.** `node give-up` listed the partitions that waited, told the nodes, and asked at once for the seals. A partition that waits only for a witness goes on by itself once that is given up.
The controller takes a replica that is still catching up, beside one that was given up, for a sign that it is stuck. On the other seeds the first request was refused, and the command looked again before the second.

**Fix.** It [looks again](../../crates/client/src/machine/stakes.rs) before the first too, a heartbeat after it has told the nodes. The simulator's operator takes the same steps.

**Test.** That scenario, which now plays the seventeen seeds. It passed on 600.

**Cost.** Giving a node up takes 150 ms longer. If the replicas take longer than that to hear from each other, the seal may still be forced, as the command has warned.
