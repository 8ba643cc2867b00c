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

Left to try: have `partition force-seal` ask every node for such logs, say what it would keep, and cut only on that word.
The two `known_issue_a_backup_that_is_taken_node_by_node_…` show the bug, and `known_issue_a_sealed_partition_is_given_up_whole_though_a_holder_has_its_start` the same without a backup.
