# A deleted stream's records stayed on every disk

**Found by** a review of bfbccf96. At first only the documents were changed.

**How it showed.** A minute and a restart after `stream delete`, each node's `shared-*` and `wal-*` files still had nearly all of the stream's records in plain text. On a quiet cluster they stayed for good.

**Cause.** Those files mix all streams. A shared file was emptied only when most of them were dead, and a recycled one was only ever written over.

**Fix.** Nothing says where a stream's bytes are, least of all those of partitions that the node let go earlier. So each deletion has every node [replace all such files](../../crates/storage/src/store/erasing.rs) from before it.
The log gets two new files and leaves the others, by the path that it already had for files that go missing. Zeroing them in place was ruled out: a crash could leave a file that names nobody, which a start takes for a stranger's.
Shared files are emptied by the compaction that there was. A node that was down does the same when its map catches up, and a restart begins again.

**Test.** `a_deleted_streams_records_leave_every_file`, with and without shared files, and with a loss of power at many points. `a_deletion_has_every_node_replace_its_write_ahead_files` has a cluster do it.

**Cost.** After a deletion, whatever a node had left in shared files is written out, at up to 16 MiB/s. So at worst it has been written twice, as with `--write-twice`. Every log is checkpointed a few times, and the write-ahead log grows again from two files.
It waits while the disk has less than 128 MiB free. No format has changed, but for one note.

## What is left

`set-aside-*`, `unchecked-*` and `orphan-*` files are the operator's, as before, and so are the shared files that an orphan refers to. [Three other leaks are closed](what-an-erasure-left.md).

**A tester** found that this lost another stream's records. Shared files were emptied past a stub that could not be rebuilt, which had been so only of wasteful ones, and then deleted with the only good copies of its chunk's other entries.
With rot in different records on each replica, 68 to 340 were lost. Emptying now waits for the repair, [on a full disk too](a-full-disk-destroyed-records-that-could-be-repaired.md):
`a_shared_file_stays_while_a_chunk_that_is_partly_in_it_cannot_be_rebuilt`. So damage that nobody can repair holds up that node's erasures: `known_issue_damage_that_nobody_repairs_holds_up_an_erasure`.
To go on with other partitions would free nothing that the damaged one spans. [Two fixes were built, and not kept](../recovery-bugs-that-stay.md#attempts).
