# Going on after a loss used ids, fences and offsets again

**Found by** a review of bfbccf96, in six ways.

| after | it showed as | test, in `scenarios/histories.rs` |
|---|---|---|
| `node give-up` | records saved in another stream, and fences that fell | `going_on_twice_from_one_backup_…` |
| the same, and a node that returned | its map spread, and what was saved since was deleted | `a_node_that_returns_from_a_history_…` |
| a backup put back with `cp` | checkpoints skipped new records | the first, `folders_that_are_all_copied_…`, `a_takeover_makes_…` |
| snapshots put back | a new stream with another's records | `the_controller_changes_nothing_at_a_fork_…` |
| two disasters | a restore took the lost history's salvage | `a_restore_leaves_out_the_salvage_…` |
| `node give-up`, and a loss of power | new partitions waited for the node that was given up | `a_partition_does_not_wait_…` |

**Cause.** Only a restore made counters jump, and nothing told two maps apart but their index.

**Fix.** [The map has a history](../../crates/control/src/map/recovery/history.rs). Each leader commits a random stamp, and every envelope has its map's. One leader makes one change at each index, so that does
what a digest through every change would. It can also be compared at unequal indexes, as a salvage needs. A *branch* makes every counter jump to a floor that rises with the clock.
A node that knows of a cause for one says so ahead of its Raft messages, so no leader that it helps can miss that. The controller and the shards leave office until the branch is in.
A node of a superseded history is told nothing but the map, and sets aside what that lacks. At a fork that no branch explains, the controller halts.

Where most of a group's folders are copies, nothing says whether they were moved or are old. To wait for an operator would have cost a move its last records, which `give-up` sets aside.
So the branch and the seals come unasked, wait for every replica, and keep the longest log whole. If a node comes forward with a later map, that is a fork instead (`copies_wait_for_an_operator_…`).

**The search.** `tidelog-sim --going-back` has such disasters follow each other. It found that a fixed gap outran the floor, so that going on twice from a backup of a cluster that had gone on before used offsets again.
Only a topic keeps that gap now. It also found that a loss of power within a second of an old node's return can make `give-up` set saved records aside, since peers then show the backup up as old again. That has [been fixed since](two-histories-both-saved-records.md).

**Cost.** Four bytes in each envelope, and an entry at each election. Ids and offsets have 15 digits after a loss. A move of most folders at once makes offsets jump, and records in flight are `unknown`.
A map gains a part, which a flag announces, so those of bfbccf96 load as they are. Below version 3 nothing has changed.

**What is left.** Snapshots that nothing shows up still use offsets again. A topic that has jumped twice in 17 minutes is ahead of the clock: `known_issue_a_topic_that_has_jumped_twice_…`.
