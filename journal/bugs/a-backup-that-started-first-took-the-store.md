# A backup that started first took the store, and nothing gave it back

**How it showed.** A cluster was stopped and backed up, and the backup was started as a drill. It wrote the next catalogue, and could then delete history. The original found
itself replaced, and never archived again. Nor did a cluster whose metadata group had gone back behind its catalogue.

**Cause.** Only catalogues were compared, and such a backup has them all in its past. And being replaced was for good.

**Fix.**
- A node notes it when its files are copies, its address is another, or it is started with `--restored`. As leader it then only looks at the store, and reports why. So does a node that has joined, since a drill
  may have empty nodes too. The note is cleared by a stamp that is later than the node's start, which only a leader without such a note commits.
- `tidelog init --take-over-store` says that a cluster is the real one. If the newest catalogue is not in its past, its attempts jump past that catalogue's, and no object in between is ever swept.
  The catalogue is copied to `superseded/`. A map never follows from one with later attempts, so the other yields though its own map is longer.

**Tests** are in `backups.rs`: `a_backup_of_a_stopped_cluster_that_starts_first_leaves_the_store_alone`, `a_cluster_that_is_behind_its_catalogue_takes_the_store_over_and_keeps_what_is_there`, and two of folders that are moved.

**Cost.** A cluster whose metadata voters are all moved, or replaced, with no catalogue begun in between archives nothing until that command is run. If one of them is fit, archiving stops for
30 s for each that leads before it. It needs cluster version 3. Retention does not reach superseded objects.

**Rejected.** Letting a repeated `init --object-store` say it: scripts run that at every start, and a drill would too.

**What has no fix.** A clone of the blocks, at the same addresses and with the same flags, has the same inputs as the cluster after a loss of power. Whatever holds it back would hold back every such cluster until an operator came.
`known_issue_an_undeclared_clone_of_a_stopped_cluster_that_starts_first_has_the_store` shows it. The original can now take the store back, but not what the clone has deleted.

**A second reader** found that a takeover could delete one of the objects that it supersedes. A copy could begin a page before it had seen the store. That used up an attempt, which the other history had given to an object,
and the jump began after it. No page now begins until the leader has added to the chain: `a_takeover_keeps_the_first_object_that_the_other_history_wrote`. An undeclared clone that runs beside the cluster can still share a few attempts with it.

The random search found that a backup from before the first stamp of version 3 took the store, declared or not: with no stamp, every node counted as real. Now none does for that reason once the cluster has that version and a store:
`a_backup_from_before_the_first_stamp_leaves_the_store_alone`.

Ordinary maintenance left no cluster stuck in silence. With real processes, one of release 0.2 was upgraded, copied for a drill, moved a node at a time, restarted, and moved whole and told to take over. Scenarios replace
all the founders, and move every folder while the store is down. None needed the command.

## Why an undeclared clone cannot be kept from deleting

The second row below [has since been built](a-clone-deleted-history.md), with six hours, so this now holds only of a clone that runs for longer, or has its machines' memory too.

Take two runs. In one, a cluster loses power, starts again, and is told to delete a stream. In the other, the same disks are cloned, and the clone is started and told the same, while the original stays off.
Every node reads the same disk, flags, messages and store in both, so it does the same in both. The first must delete the objects in the end. So the second does. Only something from outside can tell them apart:
an operator's word, or credentials that cannot write.
The same goes for a clone of a running cluster, until the original has written something later to the store. An original that is paused, or cut off from the store, leaves no more trace there than one that is off.

| tried on paper | why not |
|---|---|
| After every start of the whole cluster, delete nothing older until an operator says that it is the real one | Any loss of power would then stop retention, and keep deleted streams, until somebody came. |
| The same, for a week instead | A drill may run for longer, so it only moves the loss. And every real cluster would keep a deleted stream for that week. |
| Move objects to a bin, and delete them later | The same, with a copy of every byte that expires. A bucket's versioning is that bin, and the owner chooses how long it keeps things. |

What can be promised is that nothing else is harmed. A clone never writes over an object that the original's map names, so the deleted versions are all that is needed:
`history_that_a_clone_has_deleted_is_served_again_once_its_objects_are_put_back`.
