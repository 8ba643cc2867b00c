# A backup that was taken node by node lost a whole partition

**Found by** a tester, who copied five nodes in turn. A partition rolled after its three holders had been copied, and before the last voter was.

**How it showed.** After `node give-up`, readers waited at it for ever, and got none of 1,000 records that three folders had. `--give-up-history` and a salvage both kept nothing of it.

**Cause.** The newest map had it sealed, at an ending that no holder's log reached. Only an open partition could end with the best log that there was.

**Fix.**
- When an old disk goes through a branch that an operator agreed to, its node notes each sealed partition that it is to hold and has no such log of. It tries to fetch the file, and reports what it has.
  That is all of its log if that is a start of the real one, and otherwise what it knows to be committed.
- Once every holder says so, the controller [ends the partition with the best of them](../../crates/control/src/controller/jumps.rs), and notes a gap if records are missing. The holders make the file as after a forced seal.
  A holder whose own disk is current, or that loses its file later, never says so. So nothing is cut without the operator's word.
- A file may also have been moved between the copies, so that only a node which is no holder has it. That [offers itself as one](a-backup-lost-what-later-nodes-had-ended.md#files-that-had-been-moved), and nothing is cut before each node that is up has had its say.
- A restore likewise keeps the longest start that was salvaged, and lists the loss from there.

**Tests.** The two `a_backup_that_is_taken_node_by_node_…`, and `a_salvage_of_a_backup_that_was_taken_node_by_node_…`.

**Cost.** One more kind of change at version 3, and one more note. Such a node reads those logs once more.

## What is left

What was saved between the copies is missing, while later records of the same keys may be there. Readers are told of the gap. Only a backup of one instant avoids that.
A backup whose holders are not all declared old still waits for the file, and `--give-up-history` keeps nothing of a log that falls short. Left to try: have that command ask the holders in the same way.
`known_issue_a_sealed_partition_is_given_up_whole_though_a_holder_has_its_start` shows it.

`node give-up` is refused if some node's backup has a later map than every voter's log, as in one of twelve random runs. Nothing is lost by that: start the voters alone first, or salvage and restore.
