# Nothing read what was kept, and orphans lost their shared files

**How it showed.** A start keeps the files that a damaged write-ahead log no longer names, and a restore keeps the objects that are later than its map. They may be the last copies, but no
command could read them. And most of a busy node's segment is stubs, whose shared files were deleted once no live partition needed them.

**Fix.** `tidelog dump` prints the records of any such file. A segment has no footer, and its list of chunks went with the log. But a chunk's index and a stub each have a checksum that holds only at their own place, so they are
found by trying every place. That also steps over damage. After each start a job does the same to the orphans, and no shared file is deleted until it has said which they need.

**Tests.** `an_orphan_can_be_read_after_the_node_has_gone_on_with_other_partitions`, `damage_in_an_orphan_hides_only_the_records_that_it_touches`, and `dump_reads_an_object_that_no_cluster_serves`.

**Cost.** A node with shared files reads its orphans after each start. They keep those files, of which they may need only a little, until they are deleted and the node is started again.

**The simulator's check** of a restored cluster's objects used to ask the sweep's own rule which might stay. It now goes by what the old cluster did, and also demands that the last copies are still there.

**That showed a loss.** A restore rolls back a reshard that its map shows as unfinished. If the old cluster had finished it, filled the child and uploaded that, the sweep deleted the object: its id was not
later than the map. The restore now names such children too. Test: `a_restored_cluster_keeps_the_object_of_a_child_that_was_only_planned_in_its_map`.

**And a leak,** in seeds 770000677 and 770002307. A restore that lost its race for the store left its note of where the map ended, and the sweep went by that too, so objects outlived their retention.
From cluster version 3 on the map says which note counts. Test: `a_restore_that_is_tried_again_keeps_nothing_for_its_first_try`.

The random search also restored clusters that had yet to write a catalogue, and failed when that was rightly refused (seeds 2561 and 13084). It now waits for the first, and what is archived meanwhile is due too.

**A second reader** found two faults.

- The job that reads orphans stopped the node if one could not be read, and nothing repairs an orphan, so it did that at every start. Such a one now keeps all the shared files that there are.
  Test: `an_orphan_that_cannot_be_read_stops_no_node_and_keeps_its_shared_files`.
- `dump` succeeded for an object that was cut short or had lost its first records, and for a file of noise, since it saw only gaps. Whoever believed it might delete the last copy. It now checks the count against
  the footer. A segment has none, which was [a bug of its own](a-part-of-a-file-passed-for-all-of-it.md). Bytes that are of no chunk are searched at about 1.5 MB/s in a debug build.
