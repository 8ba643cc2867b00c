# A clone of a stopped cluster's disks deleted its history

**Found by** a review of bfbccf96, which judged that [the known issue](a-backup-that-started-first-took-the-store.md#why-an-undeclared-clone-cannot-be-kept-from-deleting) had a fix left.

**How it showed.** The disks were cloned for a drill, which was started first, at the same addresses and without `--restored`. Its retention, or a deletion, removed objects that the real cluster had released.

**Cause.** Nothing tells it from the cluster after a loss of power, and that was allowed to delete.

**Fix.** Now neither may. A node notes a start that has no proof, until it sees a later stamp. If it leads before then, and is connected to no node that has been running since before the last stamp,
it has the map *keep* every attempt so far, ahead of its own stamp. The sweep spares those for six hours, or until `tidelog init --take-over-store` or a restore. Writes, reads, uploads and releases need no operator.

**Tests.** `a_clone_of_a_stopped_cluster_that_starts_first_deletes_none_of_its_history`, `after_a_loss_of_power_only_the_deletion_of_older_objects_waits_and_an_operator_can_end_that`,
and `machines_that_boot_in_turn_or_nodes_that_all_restart_need_no_operator`.

**Cost.** After every machine has booted at once, which is each boot for a cluster of one machine, older objects outlast their retention and their stream by up to six hours. `status` warns, and stays healthy.
At version 3 there is a new change, `Keep`, and a note, `booted`. The map has it as a run of skipped attempts from 0, which no earlier build wrote.

## It waited for an operator

At first only that command ended the wait. So a plain loss of power stopped retention, and kept deleted streams, until somebody came, which a second reader found to break two promises.
In a drill that had rebooted, the warning also advised a command that calls the real cluster's clients. It no longer does there, and the command's help says so.

Each node now times the wait by its own monotonic clock, from the first stamp after its start. A leader that has seen six hours of it proposes `StopKeeping` ahead of its next stamp. So no election begins it anew, and no wall clock cuts it short.
A cluster that has found a rival's catalogue stamps nothing, and so keeps everything. Voters that are all restarted every few hours wait for longer, and `status` goes on warning.
The length is a guess: most of a working day, for the original to be started and found unhealthy, and short enough for a machine that boots every morning. Nodes of earlier builds do not know the change, so the edition is 3.

`after_a_loss_of_power_older_objects_are_deleted_in_the_end_with_no_operator` shows it, and the simulator's operator no longer helps.

## What has no fix

A clone of the disks that keeps the store for longer, while the original is off, has the inputs of a cluster that has lost power. That must delete in the end, so the clone does: `known_issue_a_clone_of_the_disks_that_has_the_store_for_hours_deletes_history`.

A clone that has the machines' count of writes too, from a snapshot with memory or on the same machines, has the inputs of nodes that have merely been restarted. To hold it back would make every restart need an operator.
The two expected failures in `backups.rs` are of that kind. Any clone that starts first still writes catalogues, so the real cluster must take the store back, and a restore before then gives the clone's streams. The map of version 2 cannot keep anything.
