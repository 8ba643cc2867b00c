# Giving up a witness forced a needless seal

**How it showed.** `a_witness_that_has_died_is_given_up_and_nothing_is_lost` failed on its seventeenth seed. The partition had a leader again, and was sealed by force 7 ms later. No record was lost, but its offsets jumped.

**Cause.** `node give-up` listed the partitions that waited, told the nodes, and asked at once for the seals. A partition that waits only for a witness goes on by itself once that is given up.
The controller takes a replica that is still catching up, beside one that was given up, for a sign that it is stuck. On the other seeds the first request was refused, and the command looked again before the second.

**Fix.** It [looks again](../../crates/client/src/machine/stakes.rs) before the first too, a heartbeat after it has told the nodes. The simulator's operator takes the same steps.

**Test.** That scenario, which now plays the seventeen seeds. It passed on 600.

**Cost.** Giving a node up takes 150 ms longer. If the replicas take longer than that to hear from each other, the seal may still be forced, as the command has warned.

## A second reading

**That leftover was real, and is fixed below.** With seven nodes, and 200 ms for each disk job of the two replicas, the seal is forced: `known_issue_giving_up_a_witness_forces_a_needless_seal_on_slow_replicas`.
So it is if their messages to each other are held. It did not show with 50 ms, nor with three nodes, on eight seeds each. No mend was tried, for lack of time. A longer pause would only move the limit.

The opposite fault would be worse: a second look that drops a partition which is stuck, so that the command succeeds and writes wait for ever. None was found.
`what_is_stuck_is_sealed_though_the_survivors_are_slow` tries that with sending that takes 40 and 200 ms longer. These play the simulator's operator. The command's own code was only read.
A node that fails during the new look now fails the command before any seal is forced. It can be run again.

## The cause of the leftover

A sound replica also says that its group waits, for as long as another member's last word is that it is in doubt. That word can be from before the command, so the second look still found a seal to be needed.
It no longer says so of a node that has been given up. A member that still waits for that says so itself, and it has been told by then. So no timing is left in it.
The test is `giving_up_a_witness_forces_no_seal_though_the_replicas_are_slow_to_hear_each_other`.
