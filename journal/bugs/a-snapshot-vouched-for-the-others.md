# A snapshot that was shown up late vouched for the others

**Found by** a tester, who put snapshots of three disks back beside a running node whose map had got further.

**How it showed.** `status` said that disks had gone back in time, and a producer still had 11 to 53 of 80 records saved at used offsets.
It took one snapshot that heard the running node 100 ms after the others.

**Cause.** An exposed replica waited for a controller only while no member said that it was sound. One that has yet to be exposed says just that.
And a node that the running one had never talked to was not exposed at all.

**Fix.** A metadata leader that finds its log to lack committed changes [asks a majority whether it still leads](../../crates/node/src/metadata/recovery.rs). One that was merely deposed is never confirmed.
One that is confirmed knows that most voters have gone back, so it at once holds itself and every node that it is in touch with, as at a fork.

The first try had every exposed replica wait for a controller. Then one old disk could not catch up while the metadata group was down, which `an_observer_comes_forward_…` demands.

**Tests.** `a_snapshot_that_is_shown_up_late_does_not_free_the_others` and `snapshots_that_nobody_shows_up_save_nothing_…`, in `scenarios/late_nodes.rs`.

**Cost.** While the controller is halted for that reason no client is served, even by partitions whose disks are all current: whichever way the operator goes on, some records that were saved meanwhile would be lost.

**Left.** Until the leader has heard of the later map, and for two round trips more, the snapshots go on [as after a loss of power](two-histories-both-saved-records.md#what-has-no-fix).

## Once the later node is silent

A later tester rebooted the running node. If the snapshots had committed a change of their own by then, only their being in touch with it held them. So after 6 s they went on, and saved 400 records at used offsets.
That is how the live side goes on once an operator has switched old disks off.

**Fix.** A metadata leader that is in touch with another history, whose node has shown writes that its own disk lacks, makes a branch at once. That has every open partition jump when the controller next acts.
Its cause counts as nobody's choice, so it overrules no other history, and it is told to no other node. The test is `snapshots_jump_before_they_go_on_once_the_node_that_held_them_is_silent`.

**Cost.** Those partitions wait for all their replicas, or for `node give-up`. A live cluster jumps too, if it meets a drill that has run from snapshots of its leader's disk.
A leader whose later writes the other node never saw still goes on without a jump, as after a loss of power.

**A tester of that fix** had snapshots of former voters stop a live cluster that had since gone on at an operator's word. Their branch put their index past its own, so it no longer knew them to be left behind.
They now make none while they are in touch with a map that has left theirs. So if that falls silent they go on as before, without a jump. The test is `old_snapshots_do_not_stop_a_cluster_that_an_operator_has_let_go_on`.
