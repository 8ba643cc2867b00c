# A backup that was taken node by node lost a whole partition

**Found by** a tester, who copied five nodes in turn. A partition rolled after its three holders had been copied, and before the last voter was.

**How it showed.** After `node give-up`, readers waited at it for ever, and got none of 1,000 records that three folders had. `--give-up-history` and a salvage both kept nothing of it.

**Cause.** The newest map had it sealed, at an ending that no holder's log reached. Only an open partition could end with the best log that there was.

**Fix, for a salvage.** A restore keeps the longest start that was salvaged, and lists the loss from there. The test is `a_salvage_of_a_backup_that_was_taken_node_by_node_…`. It costs nothing.
What was saved between the copies is missing either way. Only a backup of one instant avoids that.

## The attempt that was undone

For a backup that is started, each holder whose old disk had been through an operator's branch reported what its log had. Once all had, the controller ended the partition with the best of them.
The tester's script passed, and eleven of twelve random runs. In the twelfth `node give-up` was refused, since some node's backup had a later map than every voter's log.

A second tester then had it cut saved records with no command. Any `give-up` of the past counted as consent, even on a folder that only lacked a file for one start.
And it cut a partition to nothing while the node that had it was down, or had a log of it and was no longer a holder. That is worse than a wait, so it was taken out.

## The fix, on the operator's word

Nothing is cut unasked, and nothing that could help is deleted first.

- A node whose old disk goes through a branch keeps each file or log of a sealed partition that the map has moved away, and is made a holder again. A whole file then needs no command. It used to be deleted.
- While an operator asks `partition force-seal` about a sealed partition that its holders lack, the controller [asks every node](../../crates/control/src/controller/recovery/holdings.rs) what it has.
  The command prints the longest start, and `--keep-to OFFSET` is refused if less would be kept. If no holder is down, every other node must be up too, or be named as lost.
- `status` names such a partition, and the command.

The same keeps the start that a lagging holder has when the others are lost, where `--give-up-history` used to keep nothing. The tests are in `scenarios/starts.rs`, and the three expected failures are among them.

**Cost.** The command waits for a round of reports, and each holder reads its log through. After a branch, an old disk may be a surplus holder for a moment. There are two more messages and one more kind of change.

## `node give-up` was refused

That was so if some node's backup had a later map than every voter's log. The refusal is for a node that has lost nothing, whose partitions a salvage would keep.
A node that runs with `--restored` no longer counts. Its map is left behind at the branch, as if it had been started after the command, which the refusal used to advise.
The test is `a_backup_whose_voters_were_copied_first_can_be_given_up`. A node that is started again without that flag before the command counts as before.

## Later

If every holder was given a later folder after the cut, none had the shorter file. Each now [makes it from the whole one](../ending-damaged-partitions.md).
