# A resumed process went on as if it had never stopped

**Found by** a review of bfbccf96, by reading, and by a tester with nodes that were suspended while a backup was put back.

**How it showed.** `--strict-recovery` did nothing for a snapshot that includes memory, since the flag was read only when a replica was opened. Without it, such a process asked nobody for a longer log.
And the tester's nodes acknowledged what waited in their sockets, in a history that had been given up: up to 143 records were lost.

**Cause.** All that a node checks, it checked at its start alone.

**Fix.** A node [notices a gap between two of its turns](../../crates/node/src/node/recovery/waking.rs).
- With `--strict-recovery`, 3 s by either clock make it stop at once and run its program again. Only a new boot also doubts the groups that the other run had joined.
- Otherwise, after 6 s by the monotonic clock, it hangs up on its peers, resigns, and holds a roll call and an inquiry in each group, as after a restart with proof. What waited in the connections says nothing of the present.
  The wall clock is not heeded here, or any step of it would cost every leadership.

A tester found that the new run repeated `--restored`, so that nodes without a run folder then waited for an operator. It now ignores that flag, once the first run has saved what it was told.

**Tests.** `scenarios/waking.rs`, and `with_strict_recovery_a_suspended_process_starts_again_unless_it_is_told_to_stop`.

**Cost.** After a long pause a node takes a round trip more to count again, or up to 1.5 s if a voter is down. With strict recovery, a pause or a step of the clock costs what a restart does.

## What has no fix

A machine can be resumed with both clocks as they were. Until one is set, that node has the state and the inputs of one whose peer has just died, and a failover must go on without that peer.
`known_issue_a_snapshot_whose_inquiry_is_over_asks_no_holder_for_its_tail` shows a node that sees no gap.
