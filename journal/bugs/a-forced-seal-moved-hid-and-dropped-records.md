# A forced seal moved, hid and dropped records

| how it showed | cause | fix | test |
|---|---|---|---|
| A record was acknowledged at 3. After a forced seal it was at 2, and a checkpoint skipped it. | The survivor was a deposed leader, and its whole log was kept. | A tail is kept only if sound logs meet every majority. Otherwise the partition ends at the highest commit index that a survivor knows. | `a_deposed_leaders_tail_is_set_aside_and_so_is_what_the_lost_nodes_bring_back` |
| The same after a salvage. | The same. | The same rule. A salvage uploads such a log twice, once without its tail, and `--restored` says that a folder is old. | `a_restore_leaves_out_a_deposed_leaders_tail` |
| Readers skipped all 50 records of a healthy child, and got 200 that were never saved. | Such a tail took the parent's end past the child's start. | A child that has opened says how its parents ended. Only a log that leads there is kept whole. | `a_deposed_leaders_tail_does_not_hide_the_records_of_a_child` |
| With one replica and one damaged write, all 1,000 intact records were lost. | The seal was refused while the node was up. Once it was down its log did not count, and it deleted that on its return. | It is allowed when a replica cannot catch up. A node sets aside whatever the chosen ending leaves out, before it drops anything. | `a_partition_that_is_damaged_everywhere_keeps_what_is_intact` |
| The command said "loses nothing", and 100 records were lost. | It counted nodes that were up, whatever their disks held. | It never says so. | `a_majority_that_is_up_is_not_said_to_lose_nothing` |
| A sealed partition with no holder stopped readers, and health, for good. | Nothing could give it up. | A forced seal empties it. A holder that returns sets its records aside. | `a_sealed_partition_that_has_lost_its_holders_is_given_up` |

The same surviving bytes come from two histories: the tail was saved as it is, or it was replaced. Left in place it can be skipped, and moved to new offsets it can be
repeated. So only the operator can decide, and it goes to a file.

**Cost.** Without a majority, the last moments of saved records now leave the log, where they were usually kept. A survivor tells the controller more, in a message of cluster
version 3, and reads its log twice. A salvage uploads a log with a tail twice. Objects and lists keep their formats.

**Left,** with a test whose name begins `known_issue_`. An old folder that shows no sign, and is not declared, can make a false majority. No rule can tell: a leader with a tail, beside a follower that lacks it, is also
  what is left when the lost third replica had saved that tail. To set it aside always would take saved records from every cluster that has lost one disk and had its power cut.

**A bug of the fix.** Seed 5254 salvaged two whole logs of a parent whose child had opened, and 35 saved records were set aside. Both logs had a later leader's entry after the seal, so
neither seemed to lead to the ending that the child knew. A log with that ending's records now counts: `a_log_that_has_had_another_leader_since_its_seal_is_the_real_one`.

**A second reader** ran the search of `force_seal.rs` on 4,800 more seeds, half of them with a survivor that loses power and starts in doubt, and gave a partition up
two minutes after its holder was lost. Those held, as did the scenarios of `given_up_history.rs`.
A survivor with no room for its file keeps its log until it has some, and the next partition waits up to a minute for its keys. But a node that returned after its partition had been moved to a page deleted records that it had saved, and so did one
with a dropped child, in a stream with retention. The map now keeps the ending of each such partition, until its page expires or its stream is deleted. That costs some 60 bytes for each, from version 3 on.
Tests: `a_node_that_returns_after_its_partition_is_in_a_page_sets_its_records_aside` and `a_node_that_returns_with_a_dropped_child_sets_its_records_aside`.

**The false majority deleted saved records.** Testing the argument above in a forced seal showed something worse than a wrong tail. The third replica came back with
the records that had really been saved at those offsets, took all that it had committed to be in the kept log, and deleted them. It now takes only what ends in an
entry of the kept ending's term, or a committed log that is plainly behind. With neither, it sets everything aside. Test: `records_that_lose_their_place_to_a_deposed_leaders_tail_are_set_aside`.
That test also had to cut the old folder's node off beforehand: otherwise some peer remembered its later writes, and the seal left the tail out.

**`status` said nothing of records that were set aside.** Each node now counts the lines of its `set-aside-*` files when it lists its folder, every 5 s, and warns while there are any.
A file is read once for each size that it has. The simulator's demand that a healed cluster has no warnings now excepts this one, which only an operator can end.
Test: `the_status_tells_of_records_that_are_set_aside_for_as_long_as_their_file_is_there`.
