# A deleted or touched file went unnoticed

**How it showed.** A shared file was deleted on each node in turn, with `healthy` in between. After a restart of all three, 948 of 31,472 records were left.

| cause | fix | test |
|---|---|---|
| The scrub read the file through a descriptor that it had kept. Segments and sealed files were the same. | The folder is listed every five seconds, and whatever needs a missing file is repaired. | `a_file_that_is_deleted_under_a_running_node_is_missed` |
| The write-ahead log went on writing to a deleted file. | Its files and the manifests are looked at every second. The log leaves a lost file, checkpoints everything, and strikes the file off. | `what_deleted_write_ahead_files_held_is_written_again` |
| A start stamped the shared files that it retired, though they might have been touched while the node was down. A second start trusted that. | They get no stamp until the check after the start is over. | `a_shared_file_that_was_there_at_the_start_is_not_stamped_before_it_is_read` |
| A file with known damage kept its stamp, so a restart forgot the damage. | A repair that needs help takes the stamps off. | `a_file_that_is_known_to_be_damaged_loses_its_stamp` |
| Manifests were never read again. | They are every second. | `a_manifest_that_rots_under_a_running_node_is_written_again` |
| The weekly round began at the newest file after each start, so a node that restarted more often never read its oldest. | The first round begins at a file drawn by lot. | `a_node_that_restarts_before_each_round_is_over_still_gets_to_its_oldest_files` |

Stopping the node would have been simpler for a lost write-ahead file. But a cleaner that runs on every machine would then lose what is still in memory.

**Cost.** One listing of the folder in five seconds, and about twenty calls of `stat` and two small reads in each.

Rot in a snapshot or a write-ahead file was still found only at a start. [That has its own fix](rot-waited-for-a-start.md).

**A deleted segment stopped the node,** which the audit found. Whole pages are written through a descriptor of their own, which is opened by name, and a seal renames the file. Nothing was lost.
Such a write now goes through the descriptor that is kept open, until the file is missed and repaired. A seal first makes the file again from that descriptor.
Test: `a_segment_that_is_deleted_while_it_is_being_written_stops_no_node`.

**A segment was made again with a hole,** if it was deleted while its descriptor was not kept, or was cut short, and was written before the next listing. That then found nothing missing. So the node counted as a good replica until a read or the scrub
came by, and `healthy` could let the others go. Each job that adds to a segment, or seals it, now first checks that the file reaches its last chunk, and otherwise reports it as damaged.
It acknowledges and votes meanwhile, as with any damaged chunk: entries that are not committed are in memory too, and a start demotes a log that has lost some. It costs one `fstat` a job. Test: `a_segment_that_is_written_after_it_has_been_lost_is_known_to_have_holes`.
A cut inside the last chunk is still left to reads and the scrub, like any rot.

A second reader looked for false alarms in that check, from stubs, placed chunks and full disks, and for a seal that forgets the damage, and found neither. A deletion between the check and the write is left to the scrub too.
