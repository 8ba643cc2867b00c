# A node that was given up kept a fork to itself

**How it showed.** A node had two saved records that the others had [lost to a fork](a-forked-node-overwrote-the-only-copy.md). Their partition rolled, and the node was given up. When it came back it stopped, and set nothing aside.
The records were still in its log, but nothing said so.

**Cause.** It was told only of the partitions whose seal was forced. The map has no terms of any other, and no node links with one that was given up.

**Fix.** It names its other logs to the peer that it has met. That one [asks their holders](../../crates/node/src/recovery/send_off.rs) for the first entry of each term in what they have committed, and passes the answers on.
A holder of a sealed file [finds those by bisection](../../crates/storage/src/store/histories.rs). If the node has committed another entry than a holder, it sets aside all from there on.
Whatever nobody vouches for goes to `unchecked-P`, so silence, a lagging holder or a broken connection errs towards keeping records.

**Tests.** `a_node_that_was_given_up_sets_aside_a_fork_of_a_partition_that_rolled`, which was expected to fail, `a_node_that_was_given_up_leaves_as_unchecked_what_no_holder_vouches_for`,
`a_node_that_was_given_up_keeps_nothing_apart_of_a_log_that_merely_fell_behind`, and [`histories.rs`](../../crates/storage/tests/histories.rs).

**Cost.** Two new messages between nodes and two on that connection, from version 3 on. The node stops up to two seconds after the last answer. An object has no terms, so a log whose partition changed leaders and is now only in the
store is written to `unchecked-P` whole. So is one that has expired, and every log below version 3. If there is no room the node says so, and its logs stay as they are.

## A second reading

It found two ways in which a node was told that it had nothing to keep, though a forced seal had left its records out.

- **The peer's map does not show the forced seal yet, and a holder has the file.** A log that went past the ending passed for shared. Now all that follows an ending is set aside, which after an ordinary seal is no record.
  See `a_partition_that_has_ended_lacks_all_that_follows_its_end`.
- **The seal is being forced.** The holders vouched for what it had committed, and its tail was passed over. They are no longer asked, so the log goes to `unchecked-P`.
  See `a_node_that_was_given_up_keeps_its_tail_if_it_returns_while_a_seal_is_being_forced`. One that returns in the moment before the partition is condemned sets that tail aside only at its next start.

These held, and are now scenarios in [`forks.rs`](../../crates/sim/tests/scenarios/forks.rs): a loss of power at eight points of the departure, a full disk, and holders that are down or damaged.
The rest was only read. The peer closes the connection after 20 s, so answers cannot keep the node for ever. Only a connection with a node's certificate can carry the new messages, and none is sent below version 3.
A full disk shows only in the node's log, so read that before the folder is wiped.

## A return just before the forced seal

A reader of those two fixes played their leftover. **It was real, and is fixed:** `a_node_that_returns_just_before_the_forced_seal_leaves_its_tail_as_unchecked`.
The holders of the open partition vouch for all that the node knows to be committed, and that ended the matter. What follows may have been saved too, and an operator who finds no file might wipe it.
The log is unchanged, and `a_node_that_returned_just_before_the_forced_seal_sets_its_tail_aside_at_its_next_start`.

**The fix.** In `Departure::on_frame`, a log that has all of an open partition's history, and more, stays unjudged from there on, so the rest goes to `unchecked-P`.
Such a node stops up to two seconds later. Another reader read the fix, and found no fault.

The two earlier fixes were otherwise only read, and their scenarios run. No fault was found. Only the departure judges a log by an ending, so the stricter verdict stops no other node.
