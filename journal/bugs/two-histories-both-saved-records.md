# Nodes saved records in a history that would not last

**Found by** a tester, in two ways, and by reading, in two more.

| it showed as | cause | test, in `scenarios/late_nodes.rs` |
|---|---|---|
| Nodes that returned late to a backup saved up to 176 records in partitions that had been given up | They waited up to 6 s before they left their history, and served clients meanwhile | `late_nodes_save_nothing_…` |
| Old copies saved records and gave short reads, in full contact with the live cluster | At a fork only the controller halted | `old_copies_serve_nobody_…` |
| A late node had another stop with `was given up`, though only the lost history had done that | What a node knew of those outlived its history | `a_late_node_does_not_shut_out_…` |
| After a loss of power, `give-up` set saved records aside | A late node showed watermarks of the lost history, so the restored disks counted as old once more | `a_late_node_does_not_make_a_loss_of_power_…` |

**Fix.** A node that is in touch with a fork is *held*: it sends its clients away, takes no request and acknowledges no record. Only old copies are ignored, and only by a node that has a controller.
So that it is in touch in time, a node that starts [compares maps with each voter that answers](../../crates/node/src/recovery/roll_call.rs) before any of its groups goes on.

And a node that has yet to leave the lost history proves nothing against the new one. Its watermarks do not count against a disk that was demoted whole and has been through a branch since,
nor does its word that a node was given up. It forgets that word when it leaves.

**Cost.** A start takes a round trip longer, or up to 1.5 s if a voter is silent. At a fork that no side can rule out, writes stop on both until the operator switches one off, or gives it up.
They go on within 10 s of the other side's falling silent.

A tester found the wrong side held, when the live cluster had been moved and the old disks were snapshots. Any branch that nobody had asked for was taken to be of copies.
It must now have been made straight from the map at which the two parted. The script still lost records, since only one old node was in touch, so that now tells its peers, and the controller tells all. The test is `old_snapshots_serve_nobody_…`.

## Offsets that were used again

A tester put back snapshots of the voters beside a running node. Their partitions saved records at the lost history's offsets, both while the controller was halted and for a second after `give-up`, until their seals were forced.
A partition that must jump is no longer hosted. And a replica whose disk is exposed, and that hears of no sound member, waits until a controller has registered its start. The tests are `snapshots_that_a_running_node_shows_up_…` and `a_partition_that_must_jump_…`.
The cost is that such a partition is neither written nor read while one of its replicas is down.

## What has no fix

Nodes that reach no node of the other history go on saving in their own. They have the same disks and inputs as when the metadata group is merely down, and writes must go on then.
`known_issue_late_nodes_that_are_cut_off_save_in_the_history_that_was_given_up` shows it.
Nodes that were suspended [now compare maps first](a-resumed-process-went-on-as-it-was.md), if their clocks show that.

Nor does anything tell snapshots of every node from a loss of power, after which offsets must stay dense: `known_issue_snapshots_of_every_node_use_offsets_again`.
They also go on if another node shows them up, but the map has not changed since. That could be told, and no fix has been tried: `known_issue_snapshots_that_are_shown_up_use_offsets_again_if_the_map_has_not_changed`.
Left to try: have the metadata leader branch as [at a fork](a-snapshot-vouched-for-the-others.md#once-the-later-node-is-silent), once most voters say that they have been shown up.
