# Foreign files passed for ours

**How it showed.** With another cluster's `sealed-1` on one node, 12 of 30 readers got that cluster's records, and the cluster was healthy. One `wal-N` of a peer
made a node take the peer's id, and exit at every start.

| cause | fix | test |
|---|---|---|
| Only copies and uploads were held to the map's ending, with its digest. | Reads, counts and the scrub are too. A file that fails becomes an orphan, and ours is copied. So does a sealed file of a partition that is still open, whose replica then catches up. | `another_clusters_sealed_file_is_neither_served_nor_deleted` |
| The id in the write-ahead log was believed over the manifests'. | A file in which replay meets another id counts as lost. Manifests that disagree, or that know none of the files, count as lost instead. | `another_nodes_file_does_not_change_whose_folder_it_is` |
| A start took any sealed file to have replaced its partition's log, and deleted that. | One that begins with other records than the log has committed becomes an orphan instead. | `another_clusters_sealed_file_does_not_take_the_place_of_a_log` |
| A foreign segment passed its pieces' checksums, for readers and for followers. | Entries are held to the log's checksum of their chunk, and so is the first chunk that a reader gets after a start. | `another_clusters_segment_gives_no_records_and_no_entries` |
| A folder that lost its id had its segments deleted, and its earlier orphans renamed over. | Segments become orphans too, and each orphan gets a name of its own. | `a_folder_that_loses_its_id_twice_loses_no_file_of_records` |
| Our first fix made a new bug. With every folder put back over later sealed files, each node disowned its file, and the partition began again with no records. | The log that takes such a file's place says that entries are lost, so that only a replica that has some can lead. | `a_partition_does_not_begin_again_after_its_logs_have_given_way_to_later_files` |

**Cost.** One ending in memory for each sealed file.

**A second reader** gave a node each write-ahead file of a busier one in turn. One that held no id was believed, since its writes had the highest numbers: the node
dropped all its own logs and took up the other's. Now every write ends with its node's id, which costs about ten bytes and needs cluster version 3.
Test: `no_write_ahead_file_of_another_node_gives_entries_or_hides_ours`.

A file that was written before version 3 may hold no id, and still passed. Once a node's writes name it, they all do. So a file that ends in a nameless write, numbered after one that names the node, now counts as lost too.
The same test has that case. A start reads two more writes of each file for it.

**Before the upgrade** neither file had an id. Each write now ends with a note of it, which release 0.2 reads as any other note, so that a node can still go back. That costs about 17 bytes a write.
Test: `no_write_ahead_file_of_another_node_passes_for_ours_before_the_upgrade`.

A file that release 0.2 wrote is judged by [its place](../../crates/storage/src/wal/scan/strangers.rs). Each of a node's files begins where another ends. One that does not, and never names the node, counts as lost if it has the numbers of another file's writes,
or needs earlier writes of which there is no trace though no file is damaged. Test: `a_write_ahead_file_that_names_nobody_is_disowned_if_it_is_out_of_place`. A start below version 3 reads two more writes of each file for it.

Another reader found two faults in that. A file that had been disowned did not count as damage, so the node's own next file seemed to need writes of which there was no trace, and was disowned too. And the start then deleted both.
It now counts as damage, and a `wal-N` that is disowned becomes `orphan-wal-N`. Tests: `a_file_of_ours_is_not_disowned_for_following_one_that_was_replaced` and `a_write_ahead_file_that_is_disowned_is_kept`.
The model could not have shown a misfire, since all its writes named the node. It now plays release 0.2 too: `no_write_ahead_file_of_an_older_build_is_taken_for_another_nodes` found none in 3,000 seeds.

**A nameless file among named ones** still passed below version 3, since the node may have gone back to 0.2 for a while. But that takes a start, and the basics list each start's first write. So a file that names nobody is now disowned
if one of its writes has a number from a run that named the node. A start since the last basics would be in a lost write, so any gap there excuses the file.
Tests: `an_old_builds_write_ahead_file_does_not_pass_for_part_of_a_run_of_this_build`, which fails without it, and `no_write_ahead_file_is_disowned_for_going_back_to_an_old_build`.
A start below version 3 reads back to the last basics for it, if it finds writes of both kinds. No format has changed.
At first a gap excused it only if another file showed damage, and [that lost saved records](a-lost-start-cost-a-whole-write-ahead-file.md).

**Left,** as a `known_issue_…` test beside those: a file of release 0.2 whose numbers fit among those that 0.2 wrote here. One of 210 plantings did. If they fit exactly, no byte tells it from the node's own. If they leave a small gap, so does a lost write, and a file that
is wrongly disowned takes the node's own last entries with it.
For that reason one also passed among this build's writes, if a write was missing before it. [That now stops the start](a-nameless-file-passed-after-a-gap.md).
