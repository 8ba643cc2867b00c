# A backup lost the partitions that other nodes had ended since

**Found by** a tester, and by reading.

**How it showed.** The voters were put back while one more node ran on. After `node give-up`, each partition that had rolled since the backup was empty, and a stream that had been deleted had no files.
And a partition whose replicas were all left out of the backup was sealed empty when they returned. `status` was healthy.

**Cause.** The copies took the running node's later map, and deleted by it. Then whoever left that history set aside all that it had of a partition which was open again, though that was the partition's own log.

**Fix.**
- A node whose start is in doubt deletes nothing until its map knows of that start. Only a controller that is at work can have put it there. A tester found that groups were still forgotten, so it holds for those too.
- Such a partition's log [is a survivor](../../crates/node/src/recovery/reopened.rs) in its forced seal, even if it has become a file. So is one that the lost history was resharding, which had been stuck.
- If the lost history has deleted every log of it, the seal waits for `partition force-seal`, which says that all its records are lost.

**Tests.** In `scenarios/late_nodes.rs`: `a_node_that_runs_on_beside_a_backup_…`, `a_partition_whose_replicas_were_all_left_out_…`, `only_an_operator_seals_…` and `a_partition_that_only_the_lost_history_was_resharding_…`.

**Cost.** After a loss of power, files that are due for deletion stay until the metadata group is back. A partition may keep records from after the backup. A folder has one more note.
With `--restored`, `give-up` is still refused beside a running node, and now says how to go back to the backup.

## Files that had been moved

A tester then drained a node after the backup. The node that had taken its files set them aside whole, and a replay doubled the half that was in the stream. The part of another sealed file that the partition may have now goes to `unchecked-*`.
By reading, such a node deleted a file that was sealed before the backup, though the holders in the backup's map might have handed on every copy. It now keeps those records there too. The test is `a_file_that_only_the_lost_history_had_moved_…`.

A file that was sealed before the backup is now put back instead. The node keeps it, through any restart, and asks the controller to make it a holder. The others then copy it, and the spare holder is dropped as after any move.
That is one more request between nodes, and one more note. The test is `a_partition_whose_holders_had_all_handed_it_on_is_read_again`.

One that was still open was not, until [its forced seal came to count a file on a node that is no replica](../ending-damaged-partitions.md).
