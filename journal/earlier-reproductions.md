# Earlier reproductions that no longer reached a verdict

The reviews of release 0.2 and of bfbccf96 left a script for each bug. 34 of those had stopped in their set-up, mostly because values now compress, the native protocol has changed, or a command needs a new flag.
So they no longer said whether their bugs were gone. Each was adapted where it could be, and its bug was traced to one of our own tests.

**None showed its bug.** 32 adapted scripts pass on real processes, and the other two bugs cannot occur as they did. The first twelve rows were run on 03d23cbf and on 319aca7b, and the rest on 03d23cbf, once each.
The adapted scripts were not run on the builds that had the bugs, and are not in this repository.

**The verdicts by reading are model-labelled:** whether a bug could come back, and whether its test still reaches its case. Unless a row says otherwise, both are so.
Under "mutant", yes means that [a mutant](mutants.md) undoes the fix and names that test. Those were looked up, and not run again. Where it says no, only the reading says that the test would fail.

| the bug | our test | mutant | the adapted script |
|---|---|---|---|
| [KafkaJS had records acknowledged and dropped at a kill](bugs/kafkajs-reused-its-numbers.md) | `a_batch_that_takes_the_numbers_of_a_stored_one_is_stored_too_and_neither_twice` | yes | gone. Some sends [fail in doubt](bugs/kafkajs-was-acknowledged-on-a-guess.md) |
| [A deleted stream said "saved"](bugs/a-deleted-stream-said-saved.md) | `a_name_is_not_used_again_while_the_deleted_stream_can_save_records` | yes | gone. The name is refused during the cut |
| [Cut files on two nodes lost records](bugs/cut-files-lost-records-in-silence.md) | `a_majority_that_has_lost_the_end_of_its_log_does_not_go_on` | yes | gone |
| [A deleted shared file went unnoticed](bugs/a-deleted-file-went-unnoticed.md) | `a_file_that_is_deleted_under_a_running_node_is_missed` | yes | gone |
| [A start stamped a damaged file](bugs/a-deleted-file-went-unnoticed.md) | `a_shared_file_that_was_there_at_the_start_is_not_stamped_before_it_is_read` | yes | gone |
| [`init` after a cut restore wiped the store](bugs/init-after-a-cut-restore-wiped-the-store.md) | `an_empty_cluster_cannot_take_the_claim_of_a_restore` | yes | gone |
| [A forced seal hid a healthy child's records](bugs/a-forced-seal-moved-hid-and-dropped-records.md) | `a_deposed_leaders_tail_does_not_hide_the_records_of_a_child` | no, but the rule about tails has one with another test | gone |
| [Damage that did not overlap lost a chunk](bugs/stubs-lent-nothing.md) | `a_chunk_is_made_whole_from_stubs_that_have_each_lost_another_entry` | only on the blocks of earlier releases | gone |
| [One lost partition stopped archiving, and a restore emptied what followed](bugs/a-restore-emptied-all-that-followed-a-lost-partition.md) | `a_restore_keeps_what_follows_a_partition_that_had_lost_every_copy` | yes | gone, with `--give-up-history` |
| [A forced seal doubled numbered records](bugs/numbers-were-forgotten-at-a-restore-or-a-forced-seal.md) | `a_forced_seal_keeps_every_keys_numbers_though_the_heir_loses_its_leader` | no, but the heir's tables have one with a salvage's test | gone. The records in doubt are `unknown` |
| [A key's reader missed librdkafka's records](bugs/one-key-in-two-slots.md) | `test_a_key_that_librdkafka_has_placed_is_found_and_not_put_in_a_second_slot` | no, but the refusal has one with another test | gone. The native write is refused |
| [A group that had missed nothing was out of range after a restore](bugs/kafka-consumers-never-reached-the-end-after-a-restore.md) | `only_a_consumer_that_has_missed_records_is_out_of_range_after_a_restore` | yes | gone |
| [Nothing expired on full disks](bugs/full-disks-stopped-a-range-for-good.md) | `retention_makes_room_on_full_disks` | no | gone |
| [A partition never left two full disks](bugs/full-disks-stopped-a-range-for-good.md) | `a_partition_leaves_two_full_followers` | yes | gone |
| [A full cluster ignored new nodes](bugs/full-disks-stopped-a-range-for-good.md) | `new_nodes_relieve_a_cluster_whose_disks_are_all_full` | no | gone |
| [Emptying shared files took the reserve](bugs/full-disks-stopped-a-range-for-good.md) | `rewriting_leaves_a_full_disk_its_reserve` | no | gone |
| [A quota counted bytes twice](bugs/a-quota-counted-bytes-twice.md) | `a_quota_counts_once_what_two_threads_add_to_one_file` | no | gone, though one run of a race says little |
| [Busy disks made a failover slow](bugs/votes-queued-behind-records.md) | `a_node_dies_while_narrow_disks_are_flooded` | yes | gone |
| [Kafka's consumers starved beyond the first 1,104](bugs/handshakes-and-small-requests-filled-memory.md) | `consumers_of_many_slots_take_turns_within_the_memory` | no | gone |
| [Kafka joins froze the cluster](bugs/one-reader-froze-the-cluster.md) | `a_refused_join_does_not_look_at_every_member` | no | gone |
| [A long checkpoint froze the nodes](bugs/one-reader-froze-the-cluster.md) | `a_checkpoint_with_more_runs_than_any_reader_has_is_refused`, and [a new one](#the-one-new-test) | no | gone. The checkpoint is refused |
| [One reader took every subscription](bugs/a-few-slow-callers-stopped-all-others.md) | `one_streams_readers_leave_subscriptions_for_anothers` | no | gone |
| [A monitor froze the metadata leader](bugs/a-monitor-froze-the-metadata-leader.md) | `a_crowd_that_asks_whether_a_node_can_stop_shares_its_answers` | no | gone |
| [One reader stopped every group](bugs/one-reader-stopped-every-group.md) | `lines_that_have_filled_the_queue_shut_no_other_out` | no | gone |
| [Narrow subscriptions froze the nodes](bugs/narrow-subscriptions-froze-the-nodes.md) | `one_push_sorts_only_so_many_records_for_readers_with_little_credit` | no | gone |
| [Questions for slots' ends filled the memory](bugs/handshakes-and-small-requests-filled-memory.md) | `the_ends_of_many_slots_count_towards_a_credentials_rate` | no | gone |
| [A flipped bit took gigabytes](bugs/a-flipped-bit-took-gigabytes.md) | `a_flipped_bit_takes_no_more_memory_than_its_chunk` | only for a flip in the trailer | gone. It flips the same byte of a block, whose layout has changed |
| [Readers of archived history passed the memory limit](bugs/readers-of-archived-history-passed-the-memory-limit.md) | `readers_of_many_small_archived_objects_stay_within_the_memory`, `room_is_made_for_all_that_a_busy_key_has_in_a_chunk` | no | gone by its own limit, but [a little over `--memory`](#a-lead) |
| [Reused numbers filled the memory](bugs/reused-numbers-filled-the-memory.md) | `rows_stop_growing_on_a_full_node_but_go_on_in_order` | no | gone |
| [Receipts left a leader past the memory limit](bugs/a-retry-was-stored-again-once-its-receipt-had-gone.md) | `a_large_batchs_receipts_take_no_memory_once_it_is_applied` | no | gone |
| [Heartbeats for no group filled the memory](bugs/heartbeats-for-no-group-filled-the-memory.md) | `nothing_is_kept_of_heartbeats_for_groups_that_do_not_exist` | no | gone |
| [The upgrade locked a member out of its group](bugs/the-upgrade-locked-a-member-out-of-an-older-group.md) | `a_group_from_before_the_safeguards_keeps_its_members_and_takes_their_like` | yes | gone, with a migration in place of the rolling upgrade |
| [Retention kept an upgrade from ending](bugs/retention-kept-an-upgrade-from-ending.md) | `a_reader_that_has_no_use_for_expired_records_passes_over_them`. It tests the reader's option, and not that the read sets it | yes | no verdict. A node now reads the topic, which takes no writes meanwhile, so the operator's thin link plays no part. The migration ends |
| [After a rollback, release 0.2 called checkpoints damaged](bugs/a-rollback-called-checkpoints-damaged.md) | none. Its two tests have gone with the old token | no | not run. It cannot occur: the only way back to 0.2 is a backup |

## The one new test

The long checkpoint had two fixes: one of over 1 MiB is refused, and a shorter one's runs are walked only once. No test would have failed without the second.
`tests/known-issues/stalls/a_long_checkpoint_is_walked_for_each_partition.py` asks the same question before and after 400 rolls, and allows five times the processor time.
It takes 0.7 to 1.6 times. Release 0.2, greeted with its own protocol number, takes about 30 times.

## A lead

A node with `--memory 128MiB` served 512 MB of eight keys from the store, to one reader or to one for each key. Its peak resident size was 111 to 146 MiB, and over 128 in five readings of ten.
The bug took five times the limit, but the manual lists no such exception. The cause was not traced.
