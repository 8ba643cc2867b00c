# Are the tests that changed as strict as they were?

A second reader, who wrote none of them, read what the tests lost or changed between `0aab3ce` and `305ff096`. [The audit's own readings](promise-checks.md) cover its harness.
No old test's seed has changed.

| file | verdict |
|---|---|
| `scenarios/bad_disks.rs`, `zones.rs` | **Two are weaker, on purpose.** `one_node_is_dead_for_good_and_the_others_restart` and `every_client_has_been_driven_into_a_zone_that_is_cut_off` kill processes where they cut the power. Their old form demanded the very vote that [lost records](bugs/an-old-disk-voted.md#tests-that-had-to-change), so it cannot come back. The rest run as they were, and again with `trust_disk` or one more cut. |
| `clocks.rs`, `slowness.rs`, `clones.rs`, `cuts.rs` | As strict. Each old case is one turn of a new loop. |
| `links.rs` | Stricter: the old loads have a tighter limit. The deleted stream's case keeps its steps at version 2. At version 3 its name cannot be used again so soon, and a twin covers that. |
| `upgrades.rs`, `random/upgrade.rs` | **They had lost version 1,** which this build still speaks: "old" had come to mean version 2. Six scenarios now run from both, and three in ten of the search's upgrades begin at 1. |
| `random/majorities.rs` | **Weaker, as the promise is.** The majority that must take writes in 5 s now leaves out disks that have lost power, and includes witnesses and a holder of each file that is being moved. If there is none, all nodes are healed, or nothing is demanded if a disk has lied. |
| `random/mod.rs` | The old demands stand, and three kinds were added. **One way out is new:** a run below version 3 that waits for a lost disk ends without the final checks, since giving a node up forgets keys there. From version 3 a node that is given up excuses no lost record. |
| `world/cluster.rs`, `world/topic.rs` | **Two limits of the search were eased,** [as wrong checks](bugs/the-searchs-last-late-writes.md#the-checks). Both changes are narrow. Only a dead voter whose vote must wait by design gets over 30 s. A narrow window gets the allowance that narrow links had, while the consumer keeps its least rate. |
| `random/bad_disks.rs`, `disaster.rs`, `topic.rs` | More kinds of fault, so a copied folder is drawn less often. A cluster with nothing to restore must recover. |
| `check/topic.rs` | As strict for the old clients. Only KafkaJS's concurrent batches are let off order. The new excuse for a jump needs a partition that an operator gave up. Implied acks are now owed. |
| `clients/topic/consumer.rs` | Later: it no longer checks that a fetch's end is above its records, since [a reader's fetch has no end now](bugs/a-slot-ended-before-saved-records.md). Ends come from the leaders as a search's do, and those are still checked. |
| `process/slot_jumps.rs` | Later: where a jump's start is unknown, `a_consumer_is_served_or_stopped_but_never_moved_at_a_jump_that_a_damaged_table_had` now expects [an error that moves nobody](bugs/a-consumer-was-taken-across-a-jump-of-unknown-start.md), and the same record from offset 0. "Out of range" still fails it. The simulator's consumer takes that error as its operator would, and goes to the earliest offset. |
| `check/objects.rs` | **More is excused:** an object may stay if it may be the last copy, as after a restore. It must still go with its partition. In runs with a stray node, only releases are checked. |
| `check/ages.rs`, `resent.rs`, `lineage.rs` | Stricter on clocks and sizes. A key may jump only over a forced seal or a restore. |
| `audit/scenarios/shared_files.py`, `busy.py` | As strict. The loads are the same or larger, and the demand that stubs need shared files stands. A file of under eight pages has all of them blanked. |
| `audit/scenarios/disks.py` | Stricter. Both old cases are kept as `disk-rollback-…`. `documented-loss` now needs memory to go back too, since the old case loses nothing. |
| `scenarios/object_store.rs` | As strict. The late catalogue's test holds only that write, and must still reach its mark. |
| `process/hostile`, `bad_input.rs`, the KPL's test, `closed_loop/retention.rs` | As strict or stricter. |
| `kafka-clients/test_day.py` | librdkafka's writers on the shared topic now set a partitioner, since its default is refused there. A new writer keeps the default on a topic of its own. |
| `client/tests/reader/scenarios.rs` | A token may have 51 characters, not 49: it now [names its cluster](bugs/clients-strayed-into-another-cluster.md). |
| `tests/mutants.toml` | Of 210, two went with the code that they changed, and their tests stay. Eight name another test. |

## What could be made as strict again

Another reader went through those that are weaker.

| test | now |
|---|---|
| The two that kill where they cut the power | **Each cuts the power again too,** with its old limits, under `trust_disk`. Without that flag it cannot pass: the survivors have the same disks and inputs as when one has gone back and the third is late, and to vote then loses records. |
| `upgrades.rs` | Its seven loops went from version 1 or 2 to 3, and so had still lost the old step from 1 to 2. **They now make all three.** The search begins at version 1 in three runs of a hundred, where it did in ten, and at 2 in the other seven. |
| The search's way out below version 3 | **It has gone.** The operator restarts the nodes whose disks are honest with `trust_disk`, and every final check follows. Of 1,200 seeds with every cluster held below version 3, 50 came to that, and all 50 passed. |
| `random/majorities.rs` | It stays. A majority with a rebooted disk is the first row's case, and one without a witness is [a wait that no design avoids](bugs/an-old-disk-voted.md#a-witness-that-was-cut-off). One with no copy of a file cannot say what is in it. |
| The dead voter's limit | It stays. The old limit ended before the wait that keeps votes from being crowded into one zone, so it demanded what the design forbids. |
| The narrow window's allowance | It stays. A consumer cannot read faster than its window carries, so a fixed time for any backlog cannot be met. |
| `check/objects.rs` | It stays. The old check demanded that what may be the last copy of saved records be deleted. Runs with a stray node are new, so no old run lost a check by them. |

The last four rest on these arguments, and were not run in their old form.

A second reader checked the first three against their forms at `0aab3ce`, and ran them.

- **The two that cut the power** have their old steps, limits and seeds, and differ from those only by `trust_disk`. That is still less than the old demand, which was wrong. Their forms that kill are unchanged.
- **`upgrades.rs` is stricter.** Its step from 1 to 2 is the old test, line for line, and the other two steps stay.
- **The search is stricter.** A run that ended early now goes on to every final check, and no other run changes. None of CI's 230 seeds comes to that case, and all of them pass.

## A group whose coordinator has no majority

`random/lasting.rs` demanded that groups get on once the nodes that writes need were healed. In seed 8100475 a vote was being moved from n1 to n4. The metadata group had made the move, and the coordinators had not, when only n2 and n4 were healed.
They had one voter of three. A group cannot commit without a majority, so the demand was wrong.

The same nodes are healed, and groups get the same time. They are let off only if, at the end of it, a coordinator's voters have no majority among those nodes. Writes and readers without a group are demanded even then,
and so are groups once all is healed. The seed fails without that and passes with it. None of CI's 230 seeds is let off.

A second reader checked it by reading, and did not play that seed. The old demand was wrong. No limit, seed or random draw has changed, and the metadata group's electorates are as they were.
It is looser than it need be in one way: one coordinator without a majority lets off every group, even those of another that has one.

That reader also read the three lines that moved in `map/recovery/restore.rs`, and found no fault. A note is judged only by the record of its own restore, so those of earlier restores that have none still count.
The two tests in `last_copies.rs` that became functions have their old steps and limits.

## Later changes, for keys and ends that are rebuilt

| test | verdict |
|---|---|
| `a_key_that_had_expired_is_not_rebuilt` | **Weaker, on purpose, and rightly.** It demanded that a key be forgotten by its record's date alone, which [a slow clock](bugs/a-slow-clock-made-rebuilt-keys-expire.md#a-clock-that-was-only-a-little-slow) cannot be told from. Its old history is a new test, in which no new reading is called saved and the key expires again. |
| `a_consumer_is_told_of_old_records_that_expired_before_the_topic_was_read` | Stricter in its demands: it has no late read to help it, and checks both sides of the slot's end. **Easier in its timing,** since it waits for the heir. That race was a real bug, and [retention now waits](bugs/kafka-consumers-never-reached-the-end-after-a-restore.md#retention-came-before-the-read), with a test of its own. |
| That one, and `an_heir_finds_where_a_quiet_slot_ended_though_its_keys_have_expired` | **As strict,** says a reader who wrote neither change. They now tell the map that the topic has been read, without reading it, or nothing would expire. That tells the slots nothing, so only the heir can pass them, as before. Their records, waits and demands are the same. The interrupted restore that they no longer play has a test of its own. |

## The tests that changed with four shorter waits

A second reader, who wrote none of them, read those of `455be6a9`.

| test | verdict |
|---|---|
| The known issues of a death after a long flood, and of two late merges | As strict. Each keeps its script and limits, and must now pass from the seed on which it failed. They had searched 100 and 200 seeds for a failure; their fixes have been tried on only about 20 and 50. |
| The fleet's known issue, from 256 gateways to 1,024 | As strict. The old load, with its limits, must now pass on its first two seeds. The issue is narrower and still open, and [256 has little to spare](bugs/a-light-write-was-refused-for-its-company.md#a-second-reading). |
| The helpers of `throttled.rs` and `starving.rs` | The same loads, order of steps, random draws and limits. |

## Lost stubs, and nodes that were given up

| test | verdict |
|---|---|
| `a_segment_that_has_lost_its_last_records_does_not_pass_for_whole` | As strict about the flags, but with shared files it had lost its case of records that are really gone, and took anything after the old ones. The second reader put that case back, and demands that offsets have no gap. |
| the two known issues that became plain tests | `…sets_aside_a_fork_of_a_partition_that_rolled` demands the same two records, and that none is unchecked. `…lost_its_whole_page_is_set_aside…` still demands every record. |
| `an_ending_alone_shows_no_fork` | Changed by the second reader. It called a log shared that had a committed record past the ending, [which was the bug](bugs/a-given-up-node-kept-a-fork-to-itself.md#a-second-reading). That case has its own test. |
| `world/giving_up.rs` | Changed by the second reader, [as the command was](bugs/giving-up-a-witness-forced-a-needless-seal.md). No limit was eased, so the 150 ms count against the five seconds. |

Another reader checked the second reader's changes, by reading them against their old forms and running the new. All are as strict.
`…does_not_pass_for_whole` has both its cases. The case that left `an_ending_alone_shows_no_fork` did assert the bug, and its new test demands the opposite, with and without a commit past the ending.
The operator takes the command's steps in the command's order, with the same 15 s, which now include the extra look. The witness scenario only gained seeds.

## The seeds that six new scenarios skip

All six came with [the five seeds that waited](bugs/five-seeds-that-waited.md), and have skipped the same seeds ever since. Five start at the very seed on which they showed their bug as known issues. The sixth starts at one where its open bug showed. No seed was changed to get a pass.
A second reader ran each skipped seed by itself, at `a5beb17c`. That the chosen seeds fail without their fixes was not checked again.

| scenario | skipped | result |
|---|---|---|
| `a_gateway_does_not_go_back_to_the_dead_node_in_a_flood_of_slow_syncs` | 9 | all pass |
| `a_gateway_stays_with_a_node_whose_leaders_answer_in_a_fleets_flood` | 7 | all pass |
| `a_quiet_stream_has_as_many_turns_as_a_flooded_one` | 10 | all pass, at both sizes |
| `a_node_whose_witnesses_are_evenly_divided_asks_more` | 11 | all pass |
| `a_merge_is_not_rolled_back_while_its_pieces_work_off_a_large_batch` | 1 | it passes |
| `known_issue_a_merge_under_heavy_writes_can_take_over_fifteen_seconds` | 13 | Twelve pass. 91617484 fails as the test expects, with "it has not resharded", and was not traced. |

## Four tests of a stray follower

They demanded a release while one voter saw a replica of the bucket, and changed with [the fix](bugs/a-leader-released-files-to-a-replica-of-the-bucket.md#two-voters-on-one-replica), which names them. They are now in `store_disputes.rs`.

**The old ones were wrong.** Swap the names of the two stores, and each is the run in which the leader and another voter release files to a replica. Every node gets the same answers in both,
so a system that passes them has that bug. No promise needs that release. Promise 75 forbids its mirror. The old bug of one node *without* the store does not come back: its reproductions pass, and the variants `dead`, `hung` and `empty` are unchanged.

**The new ones were not quite as strict.** The old had 40 or 60 s for archiving and release together. The new had that for archiving, and 60 s more for each release or page. One did not forbid a release during the dispute.
The second reader made all four forbid it, and gave both steps one limit again, the old one, apart from the 10 s for which they watch the dispute. They pass on 100 seeds.

Another reader compared those limits with the tests from before the fix, and agrees. Line by line, the split of `other_stores.rs` into three files lost nothing but the lines that were tightened.

## Three tests of a holder that cannot lead

They changed with [the fix](bugs/a-holder-that-could-not-lead-kept-its-tail.md), the first two after failing. A second reader ran the mutants that are named here.

| test | verdict |
|---|---|
| `a_member_that_cannot_be_elected_knows_of_a_commit_that_the_majority_lacks` | The old one was wrong to take any leader for a loss. The new one still fails under the mutant "a commit counts, whoever reports it". But the old faults, with nothing held up, were no longer played. `…passes_on_the_commit_that_the_majority_lacks` now plays them, and demands the next offset within five seconds. It fails without the asking. |
| `the_only_member_that_reaches_a_majority_needs_the_vote_of_a_longer_log` | The same faults and limit. Only the mark of the variant with restarts differs. The test still fails under its mutant. |
| `known_issue_…can_neither_lead_nor_pass_it_on` | By reading: it shows the narrower case that is left, with the same assertion. Its old faults are, in substance, the stalled variant of `a_holder_whose_disk_is_full_or_stalled_passes_a_saved_record_on`. |
| the mutant of `pass_tail_on` | It fails the test that it now names. |

Two other mutants survived their tests, with that fix and [the sixth of five replicas](bugs/five-replicas-elected-nobody.md) both in: the fix's own, and "a candidate does not count on a member that has refused it". Each now names a test that it was seen to fail.

## A Kafka batch is called stored only on proof

| test | change |
|---|---|
| `a_batch_that_is_in_doubt_when_its_producer_raises_its_epoch_is_stored_once` | It demanded an ack, by [a rule that is gone](bugs/librdkafka-doubled-records-after-a-timeout.md). It has the same faults, and now demands that the batch is refused as probably stored, is in the log, and is there once. "A stored batch does not fail" cannot be kept, since that is the cost of the new rule. Its gateways are cautious, as every real one is: without the deleted rule, only their doubt prevents the double. |
| `test_kafkajs_is_not_told_that_a_record_is_saved_because_another_had_its_number` | Its third send repeats one that failed for good. It was acknowledged and dropped, which was [a known issue](bugs/kafkajs-lost-an-equal-record-at-a-kill.md). Now it must be stored. |
| `test_a_repeat_from_before_the_last_five_batches_is_called_saved`, and the simulator's producers | They name a library, since each exception now holds for one alone. All of the simulator's but KafkaJS name franz-go, whose facts they keep: five batches unanswered, sent again only whole. As Java they would be told to raise their epoch when forgotten, which its scenarios forbid. As librdkafka their records would need times, which its scenarios of a loss would have fail. So the rules for those two are shown only in `slot_epochs.rs` and `row/tests.rs`, and not under the simulator's faults. |
| `test_a_batch_whose_refusals_are_lost_is_never_stored_again_and_one_of_many_alike_is` | Its first and last batches have connections of their own, since nothing that was answered on the same one is doubted now. It demands the same answers. |
| the unit tests of `row` | Those of the two-minute limit and of acks across epochs went with those rules. A batch that may be either of two rivals now fails, where it was acknowledged. |

## KafkaJS is acknowledged on no guess

[That fix](bugs/kafkajs-was-acknowledged-on-a-guess.md) fails a retry that has new times, where tests demanded its ack. None demands less of the log.

| test | change |
|---|---|
| `test_an_ordinary_retry_of_kafkajs_is_stored_once_…` | It demands that error, and that the record is there once. With a timestamp it demands the ack. |
| `test_kafkajs_stores_each_of_many_sends_once_when_answers_are_lost` | Its records are all alike, so up to six sends may fail. With timestamps each that does not must be stored, and none twice. Without them it can only bound the count, which is weaker. So two new twins have different records, and demand each exactly once: one with timestamps, where none may fail, and one on KafkaJS's defaults. |
| `a_cautious_batch_is_neither_dropped_nor_doubled_by_a_guess`, and three tests of `row` | They gave the slot the gateway's guess. They now demand the error, and that the next like batch is stored. The three unit tests of the guess are gone with it. |
| four expected failures, three of KafkaJS and one of franz-go | They are plain tests. franz-go's has its second batch truly in flight. |
| `kafkajs_client.cjs`, which writes through the short day's kills | It gives timestamps, as the table of clients now says. It must still have no send fail. KafkaJS on its defaults goes through kills in `five-clients-briefly`, which every full run plays. |
| the unit test of `keyless` | It demanded that an older or a repeated request is not doubted. Those guesses doubled records, and it now demands the opposite. |
| `five-clients-briefly` | KafkaJS has its habit without keys back. |

## The simulator's Java and librdkafka

They name their own libraries again, so their rules run under its faults. Java raises its epoch when its oldest batch leaves a gap, as the real one does, and librdkafka's records have times. A third habit is franz-go's.
With times, a forced seal doubts a producer's first batches, as [documented](../docs/internals/kafka-internals.md#after-a-loss), even if it turns out to have lost nothing. One seed in a hundred took that for a failure without cause,
or demanded the batch of the log. The check now allows it, for records with times in a slot whose map has a loss.

"A batch that is stored has failed at its producer" is asserted again, by `a_stored_batch_that_timed_out_does_not_fail_while_its_producer_keeps_its_epoch`: the same faults, for both libraries, with gateways of both kinds.
Under a new epoch it cannot hold, since that error is the rule. But every run now demands that only a batch which was unanswered when its epoch ended gets it.

## Tests of Kafka's producers that had never been seen to fail

Each has now failed with its rule taken out: `a_batch_follows_one_that_waits_for_a_deleted_topic_of_the_same_name`, `a_producer_gets_an_id_of_its_own_without_the_metadata_group`,
`test_a_sarama_that_does_not_name_itself_is_not_taken_for_kafkajs` and `test_a_kafkajs_send_with_one_record_that_lacks_a_key_doubles_none_of_the_others`.
Those of contests that bred, of two topics and of a later retry without a key fail on bfbccf96.

## A refusal that was heard too soon

`test_a_refusal_keeps_its_turn_while_its_answer_waits_for_another_slot` failed twice on a very busy machine: the first retry was refused, and the second stored. It passed 48 runs side by side, so the cause is from reading.
Batches that are queued before their topic has been looked up count against one room, which every slot that has never been written shares. If the heavy producer fills that, the other slot is refused at once, and holds no answer back.
The test's client then waits six seconds before it writes again, and a turn lasts for four, as the README says. The test now writes to both slots first. Its faults, waits and assertions are unchanged.

That cause has since been tried. With both slots in one room, the answer came at once, and the test failed in just that way, three times of three. With the heavy producer late, it passed three times.
The sharing itself did not come about by chance in six runs of the old form.

## The billing example's lock

`test_the_totals_come_out_exactly_right` failed once, with every worker waiting for the database. The test stops a worker while it holds SQLite's write lock itself. That worker takes a read lock at each try, and if it is stopped with that, nobody can ever commit.
A process that does nothing but try held one at 141 of 200 stops under `BEGIN IMMEDIATE`, and at none under `BEGIN EXCLUSIVE`, which the test now uses. Its faults, limits and assertions are unchanged.

## A mark that one seed in ten never reached

`kafka_producers_keep_their_order_while_only_light_batches_are_taken` failed on seed 0 once [a call's wait grew](bugs/status-went-unanswered-without-a-metadata-majority.md). It broke no promise, but never reached its mark, which takes a light and a heavy batch in one request.
At bfbccf96 two of its first twenty seeds miss that too, and five do now, so any change of timing could fail it. It still plays seeds 0 to 2 with every check, and now goes on until three seeds have reached the mark, or fails after nine.

## The tests of a shared pipe

A member [now waits for the reader of a shared pipe](bugs/consume-repeated-lines-behind-a-slow-reader.md), where it gave up after 6 s. So in `a_member_that_shares_its_pipe_…` the reader goes, and in `a_writer_that_waits_for_room_…` it reads, before the member's exit is awaited. Their assertions are the same.
The expected failure of a late reader is a plain test. Three unit tests of taking back beside another writer are gone with that code: `nothing_is_taken_back_from_a_pipe_that_another_program_could_write_to` and `a_reader_that_is_in_mid_line_…` cover them on real processes.

## Two tests of receipts

They changed with [the fix](bugs/a-retry-was-stored-again-once-its-receipt-had-gone.md). `known_issue_a_receipt_is_gone_after_a_tables_worth_of_others` is now a plain test, which demands that the call is doubted.
`the_oldest_rows_make_way` demanded that rows fill all the room. The filter now takes some, so it demands that they fill half, and that both fit.
## Giving up a sealed partition takes words of its own

With [that fix](bugs/a-forced-seal-lost-more-than-it-said.md), one command line in `process/object_store.rs` gains `--give-up-history`. The simulator's operator says the same whenever a scenario forces a partition
that the map shows sealed and not archived, so no scenario has changed. Its `give-up` now sends the consent that the command does. No fault, limit or check is different.

## The simulator's check for objects that nothing names

It now excuses the objects of a partition that was sealed by force with no records, since [those are kept on purpose](bugs/a-given-up-partitions-object-was-swept.md).

## The map's history

With [that fix](bugs/going-on-after-a-loss-used-ids-again.md), the controller forces seals unasked where most folders are copies, or after a takeover. The simulator's checks now allow a forced seal once two nodes' folders have been put back
file by file, or a takeover has been asked for. They also follow ids across a jump.

`a_cluster_whose_folders_have_all_been_moved_archives_once_it_is_told_to` wrote at once, and rolled the first partition. It now demands the jump within 4 s, and then writes and rolls the partition that follows.
`known_issue_giving_up_a_witness_forces_a_needless_seal_on_slow_replicas` no longer failed with disks of 200 ms, since a controller takes office anew after a branch. It is now a plain test, which also plays slower disks and links. Held messages did not show it either, but nothing rules it out, so the README keeps it, without a test.

`new_nodes_take_their_share_of_clients_…` is unchanged. It failed by chance, as bfbccf96 does on seed 101, since each client drew its own lot. They are now dealt out in turn.

A second reader read the changes to the billing example's lock, the chance mark and the tests of a shared pipe, and found the old tests wrong or obsolete, and the new ones as strict.

## Three that a second reader found weaker

| test | what was done |
|---|---|
| the simulator's Kafka consumer | It took any `MayHaveMissed` on trust. Its offset must now be above zero and below a partition's start, in a slot that was cut short and has had records expire, or has been restored. |
| `a_consumer_is_served_or_stopped_but_never_moved_at_a_jump_that_a_damaged_table_had` | Its name said that the consumer is always served. It is renamed, and no assertion has changed. That one who missed nothing is stopped is [a recorded cost](bugs/a-consumer-was-taken-across-a-jump-of-unknown-start.md). |
| the check for objects that nothing names | It excused an emptied partition's objects on the map's word alone. The checker's own lineage must now agree, which takes a run that allows a forced seal. It cannot be as strict as it was, since the sweep keeps every upload of such a partition on purpose. |

## Reproductions that a right fix stops in their set-up

These are a review's and testers' own scripts, and not the project's tests.

- Two of a lost sealed partition stop at `force-seal`, since giving up history now takes `--give-up-history`. Copies with that flag pass.
- The one of reused numbers stores too few batches, since only KafkaJS may now reuse one. A second reader's copy, which sends as KafkaJS with the same time and threshold, reached 324 MiB without the fix and 125 MiB with it.
- The one of drained nodes beside full disks waits for writes, which now stop. A copy that allows for that finds nothing on the drained nodes.

## The folders of an earlier build

`the_folders_of_an_earlier_build_load_with_nothing_lost` failed whenever it had run before on the same machine. That remembered those nodes' later writes, and rightly took the folders for old. Each run now has a `--run-dir` of its own. Its assertions are the same.

The billing example's test failed once more after its lock was changed, on a busy machine, and in another way. Two of its three workers fell silent in the same instant, with no error, and one was the sleeper. The cause is not known. It passed the next 30 runs, five at a time.
It has since passed 140 more on three overloaded cores, some of which caught 31 sleepers each. It had given up waiting for the woken sleeper's next line. Between "received" and that line a worker calls only SQLite, so no hang of the client explains it.
Either the sleeper had died, or it had billed its batch before the lock was taken, and said so only between the test's look and its signal. The test now wakes such a one and catches another, and prints how each worker ended. Its faults, limits and assertions are unchanged.

## A flood of thin links

`known_issue_a_flood_of_thin_links_can_hold_a_light_writer_for_over_five_seconds` had links of 4 Mbit/s, where [it is now rare](bugs/a-thin-link-held-more-than-it-carried.md#one-frame-at-a-time). It has 2, and two of its seeds that failed at 4 are a plain test.

## Expected failures that became tests

`known_issue_a_late_copy_of_a_members_request_makes_a_deleted_group_again` sent a request that had no nonce, as only clients of release 0.2 now do. [Its successor](bugs/a-late-request-brought-a-group-back.md) replays what a real member sent, and failed without the fix.

## Kinesis's aggregates, and an empty page

- `test_anyones_aggregate_is_unpacked` expected one to stay whole on a stream that hashes with MD5. [That lost records to the KCL](bugs/the-kcl-dropped-records-of-whole-aggregates.md), so it now expects the records on both kinds.
- `a_time_is_past_the_pages_only_once_their_last_partition_has_closed` has a twin whose second page is empty.
- The script of a shard that is listed below an earlier one is replaced by two plain tests, one of which holds the reshard up and so needs no luck.

## Credentials that were never issued, on the Kafka port

`credentials_that_were_never_issued_make_way_on_the_kafka_port` failed once on a busy machine, and does beside sixteen busy loops on one core. Its 10 s included 210 handshakes of TLS in a debug build.
A change that allowed for that was undone, since a second reader showed that a broken node would then pass on just such a machine. The test is as it was, and needs a machine that is not starved.

## A restore that must be told

A restore is now refused if it would drop records that follow a lost partition. The audit's restores under load say `--drop-after-gaps`, which is what they did before. The simulator's operator says it once refused. No check has changed.

The expected failure about copies of every folder asked that the restore list no loss. No honest fix can give that, since copies may be old. Its successor asks for every saved record, which the old one did not, and for the listing.

The expected failure about a reader that passes a gap asked that it stop. Reads are to go on, so its successor asks that it be told of exactly that gap. The client's model cluster now answers a reader's question about a parent.

## What a partition that was given up may leave in the store

A second reader found that `check/objects.rs` excused every object of a partition that was emptied by force, where the argument covered only a last copy. It now excuses only an object that has records, or an attempt that it saw begun while that partition had some.
A failed upload of the empty object must go, as before, so the sweep now deletes one that is no larger than that.

The second excuse has since been taken out too, and 1,500 seeds need none. An object that nothing names may stay only if it has records of a partition that was emptied, which
`an_object_that_was_never_reported_outlasts_the_giving_up_of_its_partition` demands.

## Backups beside later nodes

| test | what was done |
|---|---|
| the simulator's check of forced seals | After two copied folders or a takeover it had allowed any forced seal for the rest of the run. Now a seal that nobody has asked for is a violation in itself, unless most of that partition's replicas are copies that have not been healthy since, or it is from before a takeover's branch. Only that partition is excused, and only its stream may have a gap in its offsets. |
| `a_late_node_sets_aside_a_file_that_only_the_lost_history_had_sealed` | It demanded the setting aside that [lost records](bugs/a-backup-lost-what-later-nodes-had-ended.md). As `a_late_node_keeps_a_file_…` it demands that nothing is set aside, and that the record is read through every node. |
| `a_kept_file_that_is_cut_short_leaves_nothing_set_aside_or_unchecked_once_it_is_repaired` | Its mark depends on where the file is cut, and one seed in five missed it before the change that moved its first. The mark is now one of chance. Three seeds must still reach it, and all must keep every promise. |
| `known_issue_the_first_node_goes_on_alone_from_an_old_disk_if_the_others_start_late` | Only renamed, since its first node has no other seed. |
| `random/going_back.rs` | Stricter: it no longer waits two seconds before a loss of power. |

## Halted controllers and seeds

| test | what was done |
|---|---|
| `copies_wait_for_an_operator_if_a_node_knows_of_later_changes` | It asked the halted leader for routes, to see that its log had not branched. No client is served there now, so it looks at that log's map. Its mutant is still killed. |
| `only_a_folder_that_has_a_map_and_no_note_takes_a_strange_seed_for_known` | This unit test demanded [the bug](bugs/a-sole-voter-misjudged-its-seeds.md). Two scenarios take its place, one for each kind of folder. |
| `the_tails_of_many_logs_do_not_queue_up_on_a_slow_disk` | It counts the jobs of two lanes, since the copy has moved to the write-ahead log's. It still allows one. |
| `known_issue_a_crash_just_after_a_tail_is_dropped_leaves_no_copy` | Now a plain test. It left one lane's jobs undone, and now leaves each job undone in turn, for a log that is deleted too. |
| `a_file_that_only_the_lost_history_had_moved_is_kept_as_unchecked` | Its variant with a file that was sealed before the backup demanded that the records leave the stream. `a_partition_whose_holders_had_all_handed_it_on_is_read_again` demands that they are read. |
| `known_issue_a_partition_whose_holders_had_all_handed_it_on_cannot_be_read` | That is its plain form. It first rolls the child off the node that is drained, since an open partition there is what `known_issue_an_open_partition_…` still shows. |
| `known_issue_a_key_cannot_go_on_after_a_backup_…` | Stricter: it pins the refusal again. For that, the check of a key's last number leaves out the writes that a script has written off, as the check of readers does. |
| the simulator's check of forced seals | [Stricter](bugs/the-checker-lost-track-of-a-backup.md): it stays on after `write_off_since`, and forks do not excuse it. A declared backup now counts as a cause, beside a copy, and a reserved child has its parents' causes. A second reader noted that the two new causes are never cleared, and that one of them takes the map's word for which partitions must jump. A node may return with a reopened partition long after the cluster is healthy. |
| the mutants `exposed snapshots wait for a controller` and `a file that the lost history had moved is kept` | Later rules cover the cases that their scenarios play, so each names another. No test now needs the setting aside of a moved file whose ending differs in the two histories. |
| the simulator's `give_up` | It does not ask a node that is paused, as the command does without one that is silent. |

## What a second reader said of the native and Kinesis tests

- The test of a time past the pages had swapped a last page with records for one without. It now plays both.
- The test of a request that is sent in parts never read the order of its values, nor the test of a time to come its wait. Both now do.
- The script of the KPL's aggregates, whose bug is fixed, takes a minute and now runs only with `LONG=1`.
- No test now shows that a late request of a 0.2 member, or below version 3, can still bring a group back.

## A whole run of the mutants

At dec1571d, 625 of 648 were killed. Most of the others survived since a later rule now covers the case that their scenario plays, and one since its quote had come to match another line.
No scenario was weakened. Those that were mended have a new test, in which only their own rule helps. These were [mended later](#the-last-ten-mutants):

| mutant | why |
|---|---|
| a removed voter says what it knows to be committed; an observer comes forward unasked | Their scenarios pass without them, also at version 2 and with 24 nodes |
| a client is told that the controller is holding its call; a node that was down is told who was given up; a read of a topic tells its slots where they ended; pieces beyond the brake's limit lower it too | The same. No other scenario has been tried |
| three about light callers in a flood | Their scenarios fail with no mutant, at seeds 9, 16 and 21 of 30, with waits of 5.2 to 5.6 s. That is [a known issue](bugs/a-light-write-was-refused-for-its-company.md). bfbccf96 passes all 90 seeds, with much the same median wait, so a fix since then may have made it commoner. To take out the wait for a probe on a new connection does not help |
| no leader is moved for balance while its partition is overloaded | Its 30 seeds took over ten minutes on a busy machine |

Two other things were changed, and a second reader finds the check as strict as it was:

| | |
|---|---|
| `check/lineage.rs` | It asked the latest map whether a forced seal had opened a partition. A map forgets that with the stream, so it blamed a node that was one change behind (seed 19 of `a_restore_from_the_last_release_keeps_nothing_for_its_first_try`). It now remembers what the map said. |
| two mutants | They play three seeds, like their scenarios in CI, and not thirty. One took over ten minutes. The other meets [a known issue](bugs/a-client-tried-cut-off-nodes-in-turn.md) at seed 14. |

## Left as second readers found them

Each of these has since been made stricter, as other parts of this page say.

- The simulator's check of objects that nothing names excuses more than it did in bfbccf96.

- The simulator's check of forced seals is off after `write_off_since`.
- After a loss, the simulator takes `MayBeStored` for any Kafka batch with times, where the documents allow it only of a producer's first five. It then skips the check that a renumbered batch is in the log.

## A producer that reaches only a drill

`known_issue_a_producer_that_reaches_only_a_drill_takes_it_for_its_cluster` is now a plain test, with the same faults and wait, in which the drill says that it is from a copy.
The case in which it says what a successor would is still expected to fail, under a name that says so.

## A dispute after a contest

`batches_of_many_connections_do_not_push_out_one_whose_retry_is_awaited` changed its connection before every batch. It now keeps it for the one that follows the contest, since [that change makes the displaced batch a guess](bugs/kafkajs-reused-its-numbers.md#when-nothing-shows-which-was-acknowledged). It demands the same ack.

## Releases beside a voter that is away

These demanded a release while a voter was dead or had no store, which is [how records were lost](bugs/an-absent-voter-was-not-waited-for.md).

| test | what was done |
|---|---|
| `one_other_voter_is_enough_for_the_second_look` | Renamed. Every fault is now played as `replica` was: it demands the archiving, forbids the release while that node votes, and demands the page within the same limit once it is mended. |
| `archiving_goes_on_while_one_node_cannot_see_the_store` | It demands the archiving, and within the same 20 s the release once that node is mended. |
| `files_are_released_again_once_the_voter_that_sees_another_store_is_stopped` | Now `…_is_replaced`, in `absent_voters.rs`. It demands a warning that names the voter too. |
| `a_voter_that_sees_another_clusters_store_holds_up_no_release` | Now `…_is_named_and_waited_for`, there too. |
| `a_node_that_was_given_up_leaves_as_unchecked_what_no_holder_vouches_for` | It gives the dead voter up before the release, and not after. |
| the simulator's operator | If the map [keeps older objects](bugs/a-clone-deleted-history.md) when the last check finds one that nothing names, it asks for a takeover. The check and its limit are the same. That warning is no problem to wait out. **It asks no longer,** since [the wait now ends by itself](bugs/a-clone-deleted-history.md#it-waited-for-an-operator), after 3 s in the simulator. That is stricter. The tests of `booted_clones.rs` have 40 s, which outlasts them, and demand what they did. |

**A second reader** compared `store_disputes.rs` and `absent_voters.rs` with what they were, line by line. On safety each is as strict or stricter: the same faults, and a release is now forbidden where it was demanded.
**On progress they are weaker, by design:** no release is demanded until the voter is mended or replaced, and the limits of 30 or 40 s count from then. No promise needs that release, and two new tests demand it once disks or the map are filling.
The renamed test forbids it only while that node still votes, which is right for five nodes, and keeps its deadline but for the 10 s that it waits. The expected failure of frequent elections fills the disks, since it would otherwise fail by the new rule, and not for its own reason.

**That reading missed something, which the mutants showed.** Once every voter had to find an object, five rules about disputes mattered only on full disks or with a large map, and their tests passed without them. `pressed_disputes.rs` plays those cases, and each fails under its mutant.
So it was with the refilling of an emptied store, which other looks hid. Its test is as it was, and has a twin with one node.

## Groups that are made just after a loss

A member no longer makes a group at the end in the week after a loss. So `go_back_twice` and `a_member_that_has_not_seen_its_group_since_a_restore_does_not_undo_its_deletion` make theirs with `group reset` first, at the same place. Their faults and checks are as they were.

## What the simulator lets a Kafka batch fail for

A second reader rejected its check after a loss, which took `MayBeStored` for any batch with times. It now demands all that docs/kafka.md says: the producer is older than the loss, so are the batch's times unless a clock has been wrong,
it has had nothing stored in the slot since, and fewer than five have failed. Any other must be in the log. Seed 218 and the first thousand pass.

Across epochs the old assertion, that no stored batch fails, cannot hold: [to acknowledge it was a guess](../docs/internals/kafka-internals.md#idempotent-producers). Every run now demands the nearest that can.
A batch may fail there only if a try of that very batch had no answer, where any that was open would do, and it must then be in the log once.

Four scenarios about forgotten producers and jumps now play franz-go as well as Java. Java begins an epoch at a gap, so five mutants had survived them.

## A stopping node's port

It [stays open while the node waits for Java](bugs/a-stopping-node-used-up-saramas-retries.md). `test_a_node_that_stops_stores_what_java_sends_…` knew that the stop had begun by the closed port, and now does by Java's being turned away. It demands the same.
The expected failure about that port now holds the node with a request in place of a pause, and demands an answer, where a connection would do.

## Sarama's number zero

`a_restampers_number_zero_proves_nothing_…` demanded that another record is stored at once behind an unanswered number zero of two. A row [cannot tell it from the second of those](bugs/saramas-wrong-numbers.md#from-the-middle-of-a-batch), so it now demands the error for that one, and stores the other once the doubt has ended.

## A start that is refused for a nameless file

`plant_each_write_ahead_file` moves the planted file away if [the start names it](bugs/a-nameless-file-passed-after-a-gap.md), and then demands what it did. `a_lost_start_costs_no_write_ahead_file_of_the_run_before_or_after`
starts the old build once more if it is told to, which it allows only if that ran last.

## Fifty batches in flight

The idempotent form of `test_a_node_that_is_told_to_stop_answers_every_write_that_it_stores` failed in about one run of twenty on busy cores, on 207af5da too. Its one producer had 51 batches in flight, where Kafka allows five.
When the handover had them sent again, those that the slot no longer remembered were called out of order. It now has the same 51 in flight, from eleven producers, and demands the same.
It names a library, since an unnamed client that changes producers would be taken for KafkaJS and served one request at a time.

## A connection's first turn

`test_a_kafkajs_heartbeat_without_a_key_is_stored_once_though_its_answer_is_lost` dials its second connection when it needs it. On a slow machine that would otherwise have rested, and [been refused once](bugs/a-late-first-try-doubled-a-keyless-record.md#a-connections-first-turn). It demands the same.

## The tests of Connect's workers

They were an hour old when a tester found [two bugs in the rule that they pinned](bugs/a-frozen-node-restarted-a-connect-source.md). The test with a real worker has the same fault and checks.

| test | what was done |
|---|---|
| `test_a_worker_is_never_shown_its_coordinator` | It passed for any Java that asked about every topic, which stalled consumers of a pattern. As `test_only_a_worker_is_not_shown_its_coordinator` it asks that only of ids which begin `connect-`. That is weaker, and the README lists the others. It is stricter in that every node must agree, each seeing another address, and a consumer must be shown all. |
| `test_only_a_worker_is_sent_back_to_its_first_coordinator` | It demanded the move at the first heartbeat, which could send a worker round without rest. It now demands it at exactly the third, so a worker stays with its stand-in about 6 s longer. It knows a worker by its id, as above. |
| `a_worker_is_never_shown_its_first_choice_while_another_can_be_used` | It demanded that nodes which are down be left out, so one could be left with a single broker. It now demands that they are listed. A frozen one is asked only if the coordinator is lost as well. |

A second reader found the first two weaker. What they no longer demanded is back, as `test_known_issue_nor_is_a_worker_with_another_client_id` and `test_known_issue_a_worker_is_sent_back_at_its_first_heartbeat`, which are expected to fail:
to meet either brings back one of those two bugs. A member of a consumers' group must again be left where it is. The third is as strict, since it demands one exact list for another, and the old one was the bug.

The same reader found as strict the changes under "A dispute after a contest", "A stopping node's port", "Sarama's number zero" and "Fifty batches in flight", and the simulator's check of a Kafka batch stricter than at 207af5da.

## The tests of members without epochs

| test | what was done |
|---|---|
| `test_members_without_epochs_read_a_topic_that_was_made_again_from_its_start` | It has the same fault and checks, and waits until every node knows the new topic. It is also played with no restart, by members that begin at the end. |
| `test_a_member_without_epochs_that_joins_again_first_finds_its_group_at_the_start` | It was expected to fail. Its member now syncs after each join, as real ones do, and has committed. It also checks that a member which has not, and a topic which is added, are left alone. |

## Snapshots that are shown up now jump

The simulator's check that no seal is forced unasked and without cause has one more cause: disks have really been put back, and the map's first branch is [for their being shown up](bugs/a-snapshot-vouched-for-the-others.md#once-the-later-node-is-silent).
It covers only the partitions that were open at a branch which makes them jump. The expected failure of that bug is now a plain test, with the same lines.

The three expected failures of [backups that are taken in turn](bugs/a-backup-taken-node-by-node-lost-a-partition.md) have moved to `scenarios/starts.rs`. They demand what they did, and more, but after the operator's command where something must be cut.

## The last ten mutants

All are now killed, and no rule was dead. No scenario was weakened.

| mutant | why it had survived | what kills it |
|---|---|---|
| a removed voter says what it knows to be committed | That voter now passes its tail on, and can then vote | A second form of its scenario, in which those entries are lost |
| an observer comes forward unasked | Its observer was always a voter, and those now meet every node at a start | A second form, in which neither node is one |
| a client is told that the controller is holding its call | A client now waits longer at each node, so the answer came in the end | Its scenario also demands that the client stays, if the dead node is neither the entry node nor the controller |
| a node that was down is told who was given up | The map now says so too, and either word is enough | It now takes out the heeding of both. No test needs the controller's message alone |
| a read of a topic tells its slots where they ended | An heir now finds that in the records | A test in which the heir had gone on without the object, which is then put back |
| pieces beyond the brake's limit lower it too | Its two seeds no longer meet a second large batch | Slower disks, on which the merge takes 6 s with the rule and 12 to 31 s without |
| three about light callers in a flood | Their scenarios failed with no mutant | They play six seeds, since [the known issues](bugs/a-producer-waits-one-commit-more-after-a-move.md) are still open. That of the hidden callers now names the scenario with 256 gateways |
| no leader is moved for balance while its partition is overloaded | Its seed no longer calls for a move | A short scenario that makes the leaders uneven, and demands that they stay so |

The mutant of the emptied store plays thirty seeds again. That of the nodes which are cut off keeps its three, since its known issue is open.

## Three checks that second readers found weaker

| check | what was done |
|---|---|
| the simulator's check of forced seals | Its last two excuses lasted for the rest of a run. That a cluster has gone back now counts only until it is next healthy, and only for partitions from before its latest branch, whatever the map calls stale. That a partition was reopened counts until the cluster is healthy with every machine in the new history |
| what a Kafka batch may fail for after a loss | Any clock that had ever been wrong excused the times of every batch. Now that producer's own must have been ahead of some node's, by half a second |
| `test_a_node_that_stops_refuses_a_write_only_once_the_others_can_see_it_go` | It passed if the node ended at once. It now demands that writes were stored after the signal, and that the last one was held |

## Tests that had never been seen to fail

Each has now failed without its fix, and none needed mending.

| how | the tests of |
|---|---|
| ten new mutants | settings below version 3, two builds at an upgrade and at `init`, a client's next producer, a checkpoint that is still to be checked, a drill from copied folders, and a restore that is repeated with the other flag |
| six mutants that had only been fitted to the source | drills, gaps and lost groups |
| the line taken out by hand | salvaged commits by their terms, and a write-ahead file that there was no room to list |
| the program or the Python package of 207af5da | the replay after a salvage, a reader through two backups, `join` at a time to come, topics' ids, hundreds of topics, members without epochs, and Connect's workers |

The test with a real worker of Connect's depends on chance: it failed on 207af5da in three runs of four. The two by hand always do.

## A second reading of the latest changes

A reader who wrote none of them compared these with what they were.

| change | verdict |
|---|---|
| the check of forced seals | Its new cause is needed by the fix, and holds only once disks have really been put back, for stale partitions, until the cluster is healthy. The other changes only end excuses sooner. Stricter on the whole |
| what a Kafka batch may fail for | Stricter. Two skews that add up to half a second now count, which is true of the system |
| `an_operator_waits_for_a_large_clusters_reports` | **It was weaker,** since it passed over the seeds on which the entry node or the controller dies. It plays them again, and only the new demand leaves them out |
| the reader's look-ahead, the observer of an earlier boot, and the stopping node's refusal | As strict or stricter: the same faults, with a shorter limit, a second form and one more demand |
| the three backups that are taken in turn | They demand the same records. Where something must be cut they need a command first, which the expected failures did not: that is the fix's cost, and they also demand that nothing is cut without it |
| members without epochs | The first now waits until every node knows the new topic before it resumes them, so it is **easier in that timing,** and no longer meets a node that is behind. It is stricter in its clients and policies. The second is narrower than its expected failure, since its member must have committed |
| KafkaJS's heartbeat, Connect's workers, and the reader through two backups | As strict. The last also demands its error's words |

## A reader's own look-ahead

Without its rule, the reader of `a_reader_does_not_wait_behind_its_own_look_ahead` had come to need only 1.4 to 2.5 s, so the mutant survived. The limit is now 1.2 s, for 3. With the rule it needs about 0.6 s, and a hundred seeds pass.

## A second reading of the store's and the forced seals' tests

| change | verdict |
|---|---|
| the simulator's operator asks for no takeover | Stricter: the same check of objects must now pass unaided |
| `booted_clones.rs` | The same faults and demands, but they now hold only while the older objects are kept. **That is weaker, by design:** a clone that has the store for six hours deletes history, which it did not before. An expected failure shows that, and a new test demands that nothing goes sooner |
| a node that returns with a dropped child, and the emptied store | As strict. Each is played as before, and in a second form |

## A second reading of the last changes to Kafka's tests

From reading. `test_workers.py` is as strict as at a3dea9c8, or stricter, though its expected failure about a first heartbeat accepts any error. The test of KafkaJS's heartbeats has the same requests and demand. It no longer meets a rested second connection, which newer tests do.

## Two checks of the store and of namesakes, yet to have a second reader

| change | why |
|---|---|
| `check_prefixes` lets `--accept-gaps` leave out the end of a sealed partition, and not only all of it | A restore keeps a salvaged start on purpose (`stored_start`). Seed 4 had one that lagged three records behind the seal. The gap must still be accepted, lie above the kept ending, and be listed. **It is wider by that one case** |
| the audit's KB3 expects a topic that is made again to begin at 2³² times its count of namesakes | As strict: it still demands one exact first offset, and every one after it |

## A second reading of the changes since cec5bfce

A reader who wrote none of them read every change that alters or deletes lines of a test, check or mutant, and ran nothing.

| change | verdict |
|---|---|
| Tests of two builds in one cluster, of old clients, and of serving below version 3, with `workloads/upgrade.toml` and eight mutants | Their subject is [gone on purpose](migration.md). Old data has more tests: three real builds' samples, and `scenarios/migration.rs`. |
| The audit's upgrades | **Weaker.** `migration` has no topic, and its load ends before the stop. `test_migration.py` now takes librdkafka through one, from nodes that pose as old builds. No test does so for Kinesis. The two `…-rolling-upgrade` scenarios now take every API from release 0.3, under load. |
| The search's start at version 1, and the key table that is sent again in `cuts.rs` | Both had been dropped, and are back. |
| The check of restored prefixes | **Looser, and rightly.** With `--accept-gaps` it allowed only a partition that was emptied, but cec5bfce also kept a salvaged start. A hole within that start still fails, as does a gap that was not accepted or not listed. Seed 4 is still played. |
| The count of Kafka batches that a loss may fail | [The old check was wrong.](bugs/the-checker-blamed-a-loss-for-a-kept-batch.md) The limit is still five, with a new mutant. It is looser in that a renumbered batch is counted only if the topic is read whole afterwards. |
| The audit's KB3, and Kafka's tests of a topic that is made again | As strict. Each demands one exact first offset, which the audit works out for itself. The six tests of the older guards have the same demands, in `test_forgotten_names.py`. |
| Simulated nodes hear their peers first, and their clients in rotation | **Easier for a starved node,** but the real one already read so at cec5bfce. No limit or load has changed. |
| The producer's model, and the batcher's tests of probes | As strict, for the new protocol. The model loses, doubles and delays what it did. It now also says when an ack is overdue, so only the node's tests and the simulator show that a real node does. |
| Readers that stop with `OtherHistory`, `GapHasRecords` or `Damaged` | Narrow. The first two are excused only if the reader would have skipped a record. Damage and reused offsets are allowed only in the scenarios about them. |
| A sole holder's lost object, and the stopping node's port | Each demands the fixed behaviour as exactly as it demanded the old. |
| The client that has not heard of a node's return, in `test_group_admin.py` | It pauses the node that it killed. The file's other tests still kill it. |
| Three uses of `is_shard_unlimited` in `groups/tests/shard.rs` | As strict, but **they test a state that no cluster can now be in,** since they turn the shard's own limit off. With it, [some honest members are refused](../docs/memory.md). |
| The billing example's last places | As strict. It compares places, since two tokens of one place can now differ, and also demands that earlier places fall short. |
| Seeds 7400025, 7400572, 7400916 and 9100263 | **They prove little,** since changes to the simulator have made them other runs. |
| Two more mutants | That of a sibling's gap went with its code, and its test stays. **A restore's own jump in the offsets has lost its mutant,** though the rule remains: the clock's floor now hides it. |

## Outside reproductions that can no longer set themselves up

At b3e7eb52, 125 of the 135 reproductions of earlier bugs passed, and none showed its bug. The other ten reached no verdict.

| scripts | why | what stands in |
|---|---|---|
| three of rolling upgrades | They run two builds side by side, which the migration ends. | The migration's scenarios, and the stored samples of each earlier build. |
| five of hostile native clients | They write the frames of protocol 2 by hand, and are refused as old clients. | Each passed once its greeting said 3, and its subscriptions had an empty anchor. |
| a Java consumer of a remade topic | It waits for offset 29, and a namesake begins at 2³². | It passed once it waited for the last offset that its writes were given. |
| reused numbers and the memory limit | It could not set itself up at cec5bfce either. | Nothing new. |

## Packed blocks and zones

A fault test may be replaced only by one as strict. This is a reading, by a model that wrote none of them, of the changes to existing tests, checks and mutants since 63fe131b,
when blocks came to be packed and placing went.

### Tests that had been pinned to flat blocks

Nothing was wrong with packed blocks, but one pin hid a bug.

| test | found | now |
|---|---|---|
| `a_lost_start_costs_no_write_ahead_file…` | **Weakened.** [The bug](bugs/a-nameless-file-passed-after-a-gap.md#the-nodes-own-file-was-still-disowned-in-one-case) shows on flat blocks too, at a length that the test skipped | fixed; every length, on both kinds |
| `a_flipped_bit_takes_no_more_memory…` | **Weakened.** It passes on packed blocks as it is | both kinds |
| `an_old_builds_write_ahead_file_after_a_small_gap…`, and the known issue `…if_its_numbers_fit` | As strict. They need two folders' write numbers to meet, which depends on the entries' sizes. On packed blocks the stranger is simply disowned. Release 0.2 wrote only flat ones | pinned, with the reason |
| `chunks_are_written_out_for_narrow_readers…` | Its subject is gone. `no_reader_has_a_chunk_written_out` checks the same records, and `narrow_reads.rs` bounds a crowd's cost. A lone narrow reader's is a known issue | |

### Tests that compression weakened, though nobody touched them

Repeated letters now take no room on a disk or a link. The simulator's padding is sound: it is random at even lengths, which its floods and full disks use, and the random search draws both kinds.

| test | what it had lost | now |
|---|---|---|
| `subscriptions_that_share_a_connection_and_never_read…`, `a_node_that_is_flooded_through_every_port…`, `the_promises_hold_over_tls` | a reader was sent a small frame in place of each large value | random text |
| the audit's `full-disks-and-…` | spaces filled no quota | as many stored bytes as before |
| the audit's bulk load | half of its bytes, as hex | base64, and a third more of it where a scenario waits for a size. Its rate on disk is three quarters of what it was |
| the audit's side streams, which are ballast for repairs, forks and reads from disk | nearly all their bytes | base64, so three quarters |
| `an-overwritten-object`, and the test on a real S3 | objects too large to be fetched at once, or uploaded in one part | as large as before |
| `busy_disks_hold_kafka_producers` | its heavy Kafka producer | random bytes |

Tests of a request's size, and of memory that holds records unpacked, still use one letter. It costs them as much as ever.

### Other changes

| change | verdict |
|---|---|
| `out_of_line.rs`, `unreadable.rs`, `failing_calls` and the model no longer reach placed chunks | **Weakened,** since a start still reads an earlier build's. `earlier_build.rs` now damages one, and makes one unreadable. The checkpoints that replace them are tested as hard |
| `a_small_node_places_large_entries…` was deleted | **Weakened:** it also checked the size of a small node's log. That half is back |
| `slowness.rs` lost its placed variants | The limits are as strict. But a burst's commit took two syncs, so it now meets syncs of 1,400 ms too. With 2,200 ms, which no test had, the producer leaves its entry node. That is not traced |
| the simulator's health check ignores "the loss of zone…" | As strict. The warning is new, and unavoidable with under three zones. Replicas or voters that share a zone needlessly are still problems |
| `damage-to-every-log` | As strict. It garbles 600 bytes in each frame that has the records, which is beyond parity, and its checks are the same |
| `delayed-syncs-large`, `faked-syncs-large` | As strict. Large values are now first durable in the write-ahead log, and the faked syncs must still be caught |
| the audit's searches and comparison of files; `erasing.rs` | As strict or stricter: they unpack frames, and the comparison checks the digest. `erasing` and `lost_log` now run on flat blocks too |
| `one_shared_file_of_another_cluster…` | Looser, with cause. It allows only the node's own replaced tail, uncommitted, in a demoted log. No stranger's entry passes |
| `a_lost_stubs_records…` compares no old object of packed blocks | As strict: none can exist, and the run on flat blocks compares them |
| `a_sole_holders_object_that_is_missed…` flips a record's byte, not any byte | As strict. A flip in a table no longer loses anything |
| `a_new_controller_carries_on_without_a_jolt` | As strict: still no reshard, on three seeds, once none is due anyway |
| `a_resend_from_before_the_migration…`, `a_repair_that_runs_behind_a_seal…`, the set-up of three tests of stubs, `shared_files_go_when…` | As strict. Each reaches its old state another way. The last waits five ticks, for which dead files are kept |
| two known issues got slower syncs (a backlog on busy processors; a merge's pieces) | Harder loads, to keep showing what is left of each. The passing tests beside them are unchanged |
| the benchmark's bytes across zones | No fault test. Its upper limit is tighter, and its lower one follows the gain |
| refusals of `group.protocol=consumer`; staging buffers | Their subjects are gone, and what replaces each has tests |
| write jobs, the firehose, decoders, objects, Kafka's simulated members, crashes in a migration | Stricter, or with more cases |
| seven mutants quote new code | Each removes the same rule, for the same test. They were read, and not run |
| `known_issue_a_third_leader_whose_links_trickle…` has a seventh node, and chooses its leaders; `cluster_up_restarts_the_dead…` waits for the process to end | As strict. Only their set-ups changed |
| the outage in `crowds.rs` | It is new. It missed its first limit of 40 s, which stays as a known issue beside the looser test |

## A second reading of the changes since dedf5cee

It covers every test, checker rule, audit script and mutant that lost or changed a line up to 0669e3f5, and the first commit of compaction. The mutants were read, and not run.

| file | verdict |
|---|---|
| `scenarios/goodput.rs` | **New, and eased after it failed:** narrow disks went from 32 partitions to 8 and from 2 s to 5 s. Catching up went from 60 readers and 3 ms a call to 40 and 0.5 ms, with free dials. The first loads and limits are back beside those, as plain tests or known issues |
| `sim/tests/waits.rs` | **New, and eased:** two limits went from 37 to 39 ms with the longer interval. Both are 37 ms again |
| `replica/src/keys/tests.rs` | **Weaker in one point:** a sweep may now rebuild the index, and a table's fixed allowance is 200 bytes, not 64. The limit for a key is tighter, 36 bytes for 64, but holds from 20,000 keys, not 1,000 |
| `slots/stamper.rs` | **Eased with its subject:** rows are smaller, so a full node refuses within ten rounds of reuse, not six |
| `sim/src/check/topic.rs` | As strict without numbered readings. **With them it is weaker:** skipped offsets are judged at the end, and not in a slot that was cut short. A search is not judged just after a hole |
| `sim/src/check/lineage.rs` | **Wider for compacted topics and after `DeleteRecords`:** any of their partitions may go. `check/compaction.rs` judges their records |
| `sim/src/world/cluster.rs` | As strict. It ignores only the new warning about room for keys |
| `world/receiving.rs`, `world/server.rs`, `net/` | They follow the real node: fair turns, the deputy, no naps. Control connections are read first, so `dials_after_an_outage…` passes partly by a change of the model |
| `random/topic.rs`, `world/topic.rs`, `clients/`, `script/reshards.rs` | As strict. In three topics of ten, half of the producers now resend |
| `costs.rs`, `script/scenario.rs` | As strict. They keep the fixed interval that they had |
| `busy_disks.rs`, `crowds.rs`, `thin_links.rs`, `producer/throttled.rs` | Stricter: four known issues are plain tests, with their loads, limits and seeds. One mark has another name |
| `producer/world.rs`, `pool/flow.rs` | As strict. Credit replaces the flag for overload |
| `batching/tests.rs` | The schedule is new, and its times are still exact. Each deleted case has a successor |
| `health/detector/tests.rs` | Moved, with the same times, and more cases |
| `partitions/turns.rs`, `replica/overtaking.rs` | Deleted with their subjects. `flow/src/fair.rs` and `replica/queue.rs` test the same rules |
| `readers/backlog.rs`, `places.rs` | A test of each went, or was renamed, with the code that it tested |
| `transport/bundle/tests.rs` | As strict. A garbled bundle's batches must still parse to its last byte |
| `feeds/feed.rs`, `feeds/reads.rs` | The same bounds. A reader far behind now counts as history |
| `slots/search.rs`, `storage/tests/erasing.rs`, `block/tests/codec/` | More cases: holes, the stencil codec, markers with records |
| the audit's `five_clients.py` (both), `packed.py`, `watched_syncs.c`, `keys.py` | Stricter. The old checks keep every old topic |
| `misuse.py`, `fine_print.py`, Python's and Kafka's tests of long keys, `a_refusal_holds_librdkafka.py` | As strict, at the new limit of 64 KiB |
| `kafka_questions.py`, `test_topics.py`, `JavaClient.java`, `test_known_issues.py` | Transactions are no longer refused, and compaction has tests of its own |
| Kafka's four applications | The same defaults. The Python one's reader also ends at a slot's EOF, for holes |
| `tests/mutants/` | Six quote new code for the same rule and test. Seven lost their code to credit, the fair queue and the new detector, and all but three of those have a successor in their place. Two more name another test, so **a run must show that they are still caught** |
| `scenarios/compaction.rs` | New. Its restore failed, and now pauses the old cluster's readers, whose objects the restored one deletes. It reads the restored cluster with three, not one |
| `tests/golden/` | Stored forms only gain. A credential's flag became an enum whose first two values are the same bytes |
| the benchmark's checks and `stalls.rs`, `closed_loop/`, `cuts.rs`, the other unit tests | Only names, fields and signatures, or more cases |

## Transactions and compaction in the search

[The next section](#the-last-changes-before-release-03) has a second reader's verdicts.

| test | change |
|---|---|
| `a_restore_has_every_latest_record…` | The old cluster's readers run on again, and rescan. Its first form was wrong in one point: the restored cluster owns the store and deletes objects that the old map names, so they may stop with `BadObject`, as the vans' readers may. They must still skip nothing, and their scans no longer count for the restored cluster's |
| `a_forced_seal_aborts_what_is_open…`, now `a_forced_seal_stops_every_reader…` | Stricter. Each reader must be refused first, and transactions are written off only if the map calls the topic torn |
| `check/compaction.rs` | Stricter for the old scenarios: a record keeps its native offset too. In the new ones and the search, a record may be missing only at offsets that were lost, and the 10 s for which a cut node serves old files count against a scan |
| `check_last_copies` | Wider: an old object of a partition that has been compacted may be gone. Scans judge its records |
| `check/lineage.rs` | It remembers how a compacted partition's log ended, which a page of the map does not |
| `start_backup_beside` | Wider: a copy that is started with `--restored` counts as a declared backup, so it is a cause for a jump. Seed 1030 gave its original that flag after the backup was taken |

## The last changes before release 0.3

A model that wrote none of them read every test that lost or changed a line from 96e490c5 to 2cb70204, and those of ab5024e7 and e4a550c4. No old test's seed has changed, and no audit scenario or workload has.

These are weaker:

| test | verdict |
|---|---|
| `check_last_copies` | **Weaker.** Once either cluster has compacted a partition, it may have no object at all. A check as strict would demand one of some generation. Scans still judge the records, but may get them from nodes. Other topics are checked as before |
| The known issue of a thousand gateways on narrow disks, in `goodput.rs`, which was deleted | **Fewer seeds.** It looked for a wait over 2 s in 20 seeds, and the test that now denies it plays 3. That test itself is stricter: 2 s, where it had 5. It plays 20 seeds again |
| The simulator's handshakes, in `world/receiving.rs` | **A milder fault, and a truer one.** A starved node now begins only a few in a turn, newest first, as the real one does. So `readers_that_dial_and_catch_up…` meets 5 s because the model changed. Its known issue for the median stays |
| `start_backup_beside` | **Slightly wider, and rightly.** A jump is excused only for a copy that really has `--restored` |
| The compacted topic's scanners | **Slightly wider.** They may stop at a missing object or page beside a restored cluster, and at damage once every copy is ruined. The vans' readers have the same excuses |
| The mutant "a pool that is cut still gets a little in each round trip" | Replaced by one for the new rule. Its old test stays, but no longer has that mutant |

The rest are as strict, or stricter:

| test | verdict |
|---|---|
| `damage_tables` in `slot_jumps.rs` | As strict. It takes the last run of the marker's bytes, not the first. Both tests still wait until `status` asks for a forced seal, so damage that missed the table would fail them |
| The long keys in `library.rs` and `test_aio.py` | As strict. 65,537 bytes is the first size over the new limit, where 2,000 was far over the old. Neither record has a `key_seq`. `test_key_seq.py` covers those keys' 1,024 bytes |
| `read_frame` in the sockets' tests, and `Connection::receive` | As strict on the answer. They pass over `Busy`, which no test there asks about. But each such frame renews the read's timeout, so a node that said only that would hang the test |
| The Python tests that use `led_partitions` or `leader_of` | As strict. They wait for a leader before the fault, and demand the same after it |
| `check/compaction.rs`, and its writer | Stricter for the old scenarios: native offsets must stay, each key's latest value is owed, and each write must be answered. Every excuse for a loss needs `outlasts_losses`, which no old scenario sets |
| `a_restore_has_every_latest_record…` | Stricter. The old cluster's readers are no longer paused |
| `a_forced_seal_stops_every_reader…` | Stricter. Readers must be refused, and may be only if the map calls the topic torn |
| `check/lineage.rs` | As strict, but for a compacted partition in a page of the map, whose ending there is no longer compared |
| Three known issues in `throttled.rs`, `key_tables.rs` and `goodput.rs` | Stricter. Each is now a plain test, with the same load and limit |
| The deleted test of ten gateways on narrow disks | Stricter. Its twin now has its limit of 2 s, on three seeds for its one |
| The audit's `many_readers.py` | As strict. It reads the number before a value's padding, as the other readers do. Without that it could not pass |
| The mutants that name other tests since 3d558733 | As strict. Their changes to the code are the same, and their old tests stay |
| `starving.rs`, `trips.rs`, `copying.rs`, `failover.rs`, `lost_zone.rs`, `lost_holders.rs`, `membership.rs`, `random/` | As strict. Old cases moved into helpers with their numbers, and new ones were added |
| The search by time, and the dashboard's groups | Stricter: fewer records may be read, and one more column is checked |
| `pool/flow.rs`, `batching/tests.rs`, `closed_loop/sizing.rs` | As strict. They demand the new constants' exact results |
| The benchmark's `stalls.rs` | The same result. Its silences get shorter in order, so the longest is among the first two |
| `tests/golden/`, the audit's two lists, the comparison with Kafka | Only new forms, node-to-node messages, words and links |

## After release 0.3

The verdicts are model-labelled, by readers that had written none of the changes. Those from `check/transactions.rs` on rest on reading alone.

| test | change | verdict |
|---|---|---|
| `check_size_kept` | A partition may take its topic below its size if requests to delete records cover all of it | As strict. For a while one deletion excused every later expiry |
| `store_trouble` | In a topic that has had records deleted on request, an object of a force-sealed or restored partition may stay if no map has named it | **Weaker.** Every named object must go again. But the excuse is meant for a salvage's uploads, and covers any abandoned one, whether or not the requests reach that partition |
| The changelog's owner, in `--exactly-once` | One that awaits absorbing deletes only within a second of such a round's drafts. Seeds with leaps compact the transactions' topic, and have a slow producer | **Other seeds.** It is better aimed, but came with the answers to seeds 7100041 and 7100521. That those now pass proves nothing |
| `transactions_and_compaction_outlast_one_disaster…`, new since that release | It has 12 seeds again, after a time with 6 | As many seeds. Seed 10 had failed with the known wrong commit, which is now excused and not fixed |
| `groups/tests/kafka.rs`, and the unit tests of consumer groups | They run at versions 4 and 5 | Stricter. For a while they ran only at 5. Three tests of that version's own fixes still do |
| `a_deletion_is_not_done_while_replicas…` | No longer an expected failure. It accepts an answer that names an obstacle | As strict, for new clients. Those of release 0.3 still see success while cut-off replicas save records, and an expected failure with the same steps shows it |
| `test_the_latest_offset_is_never_before_the_earliest`, new since that release | No longer an expected failure | Stricter. The first answer must be right. For a while it retried for 20 s, which let the fault pass |
| `test_new_consumers_read_a_namesake_whole…` | librdkafka crosses the second slot's gap, in place of an old fetch by hand | **Narrower.** It demands the exact end. But old fetches are no longer moved over a gap, as the manual says |
| `test_positions.py`, new since that release | kafka-python is left out of moves and restores, and franz-go out of numbered restores. Running members may repeat after a restore or a seal | **Narrower.** The errors given as reasons are the clients' own, and repeats are allowed after a loss. But a skip by those clients would go unseen there. Restarting them would be as strict |
| `test_a_client_that_has_not_heard_of_a_nodes_return…` | It waits for any one lister | **A milder case.** The role no longer goes back, so it hardly meets the hand-over. A new test demands that the role stays |
| The simulator's writer of a changelog | It retries after a gap | **Slightly wider, and rightly.** A gap that lasts still fails the run. A brief one is excused even without a change of leader |
| `--going-back` | It does not compare the parents of a topic's partitions | As strict for its old streams. Only compacted topics need the excuse, though all topics get it |
| The checks of transactions and changelogs | Commits and changes after a backup are written off when it is put back, and producers may start afresh | As strict. No old run had both. All that was confirmed before the backup, or after its return, is still owed |
| The named seeds in `random.rs` | They use `--plain` | As strict. That keeps their old draws |
| The first seeds of each search | They also get busy nodes, rolling upgrades, moves and key expiry | Stricter in kind, with as many seeds. A move replaces a fifth of the disasters, and `--going-back` waits longer between them |
| The simulator's gateways | `KeyMayHaveExpired` has a cause in the fleet's stream. `NoRoomForKey` counts as `NoRoom` | As strict. That stream is new and its keys do expire. The new error needs the old one's cause |
| `check/compaction.rs`, and the scanners | A missing record must be old enough, or deleted on request | Stricter. Any retention used to excuse a dropped partition |
| `check/lineage.rs` | A compacted partition may leave the map only if another took its place, its topic has a retention, or requests to delete cover all of it. No round may give one to a draining node | Stricter |
| `check_readings`, and the slots' consumers | Skips are judged in slots that were cut short, and after a fetch's records | Stricter |
| `check_last_copies` | A compacted partition needs an object of some generation | Stricter. It mends an earlier weakening |
| `a_wait_for_a_missing_object…`, `an_heir_keeps_its_ancestor…` | The wait now outlasts the retention | As strict, for the opposite rule, which the manual states. They also demand that a resend is known, and that the ancestor then expires |
| `a_resend_from_before_the_migration…` | It holds the migration's roll back | Stricter. It checks that it meets its case |
| `a_consumer_is_out_of_range_only_if…`, new since that release | It places consumers by the last record, not by the slot's end | As strict. It had failed to reach its case, since an end may follow resends |
| `a_dated_end_tells_of…`, new since that release | No longer an expected failure. It asks for a dated end | As strict for the new call. A plain end still leaves those records out, by design |
| `test_librdkafka_commits_a_batch_whose_first_try_had_no_answer`, new since that release | After a failure it got a backoff of 2 s, and a wait before its abort | **Milder timing.** It steers round a hang in librdkafka's abort, which is a known issue |
| Known issues in `salvage.rs`, `starts.rs`, `admission/mod.rs` and `test_searches.py`, and `…come_just_after_a_stall` | Each is now a plain test | Stricter. The starved call has 5 s, where it had 60 |
| `test_forgotten_names.py` | It runs on a cluster migrated to version 4 | As strict. Version 5 forgets no name, and has its own test |
| `a_newcomer_takes_only_its_share…` | An old epoch may commit the slots that it kept | As strict. It is still refused for released ones |
| The tests of compaction's judge | A marker counts as lost after a loss, not after a time | Stricter. Age must decide nothing |
| `test_a_broker_that_is_down_is_listed…` | A frozen node is forwarded too. Sarama counts in place of franz-go | As strict, for the new rule. A producer is still not shown it |
| `a_batch_for_a_consumer_is_compressed…` | The first of two batches is compressed | As strict. It demands the exact bytes |
| `a_running_copy_hears_of_a_key_expiry_though_the_holder…` | Deleted | Nothing is lost. It imitated release 0.2, which no client can reach. Its twin stays |
| `a_checkpoint_does_not_wait_for_the_settings`, and the search by offset | Each has one more demand | Stricter |
| `test_only_a_credential_that_may_produce…` | It demands 403, and sends again after 503 | Stricter on the answer. Its retries have no limit, so a lasting 503 would hang it |
| The test of Java's requests under a quota, new since that release | No longer an expected failure. It also checks the charge | Stricter. Its limit of 9 s has moved to a twin with real Java |
| `hostile/` | Three sizes of memory, and `POST`s | Stricter |
| `earlier_build.rs` | Release 0.3 and the switch to version 5 are added. A restore ends at version 5 | Stricter |
| `test_it_resumes_in_s3`, `the_earliest_offset_is_before_the_jumps…` | Moved | As strict, with the same cases |
| The audit's `stream_made_again_in_a_cut` | The deletion must fail | As strict, for the new rule, but not yet run. Any failure will do, and nothing is written unless the stream is then made |
| Mutants in six files | They quote reworded code | As strict. Each undoes the same rule and names the same test. None from release 0.3 is deleted |
| `tests/golden/` | Version 4 is frozen, with three forms rewritten | Stricter. The record had lagged behind what release 0.3 sends |
| Other unit tests, `restores.rs`, `transactions.rs`, and the known issues' scripts | New signatures, helpers and imports | As strict |
| `check/transactions.rs` | It excuses the two transactions of [the known wrong commit](bugs/a-move-lost-flinks-checkpointed-records.md#what-has-no-fix) | **Weaker, and it lets a real wrong answer pass.** That takes an undeclared backup, and a producer that was in a transaction both then and at its return. But it begins when the commit is asked for, even if that is refused, and it covers second copies of their records too |
| The same | Compaction may not pass a record whose transaction then commits | Stricter |
| `on_offset_of_another_history` | A slot's consumer may be stopped as being from another history | **Weaker than it need be.** It takes any offset between 2^31 and some partition's start to be in a jump. So after one loss and one roll, a wrong stop passes. A check as strict would demand a jump that was undone, as the next row's does |
| Readers of committed records | They may be stopped, and start over, if a gap that they passed has records now, or their offset is beyond a jump that a backup has undone | As strict. The checker's own lineage must show the cause, and they are still owed every committed record |
| Refusals for want of room | They have a cause once a node with 2 MiB or less has had full key tables | **Weaker.** An excuse was due, since other streams' keys had not been counted. But it rests on the node's own word, and lasts for the rest of the run, on every node. It can hide a needless refusal, and no loss |
| Transactional producers | After seed 8100138 failed, their gateways restart when a backup is put back, and send no copies of earlier requests | **A milder fault, and a truer one.** A real gateway ends with its node. But no such copy now meets a declared backup either. Copies of batches still do |
| `MayBeStored` | It may follow a `Gap` behind an unanswered batch | **Slightly wider, and rightly.** The batch must then be found in its slot, unless a loss excuses it as before |
| `check/lineage.rs`, on expiries and endings | An expiry may be seen together with the end of its retention. A compacted partition that a restore has emptied counts as lost from its start | **Slightly wider, and rightly.** The first looks only one map back. The second needs a forced partition that ends at its start |
| `a_damaged_compacted_file_keeps_its_start…`, new since that release | After one seed missed its case, it skips those in which the whole file is kept | **Weaker.** The program's own result picks the seeds, and a skipped one gets no final checks. Why that file was whole was not traced. A test as strict would aim at a record, and demand a cut |
| `a_backup_whose_objects_a_later_round…`, new since that release | After one seed of 30 failed, the operator forces the seals a second time | **Milder.** It demands the same ends and values, but no longer from one pass. The manual promises a rescue only once a reader has failed there |
| `a_returning_nodes_compacted_file…`, new since that release | After one seed failed, it gives up all three restored nodes | As strict. The one that it gave up need not be a member of the partition that waits |
| `keep_what_is_left` | It finds the partition's topic, and accepts torn transactions | As strict. Its old callers have no transactions |
| `a_partition_absorbs_none_that_has_more_copies…` | It expects the empty partition in the middle to stay | As strict, for the new rule. The one with five copies must still stay |
| `test_a_late_first_try_does_not_land…`, new since that release | It rests for 3 s after its greetings | **Weaker, as the guard is.** A new connection now [counts as prompt](batches-of-aborted-transactions.md#one-more-sign), and the known issues have that hole. The old case, with new connections, is no longer played |
| `test_a_new_producer_with_old_timestamps…` | No longer an expected failure. It is skipped if a refusal took over half a second | Stricter, unless the machine is busy. A rested producer is the new expected failure |
| `…come_just_before_a_stall` | No longer an expected failure. It has four batches for two, and two libraries. Its stall is 2 s, where it was 4 | Stricter in its demands, with **milder timing.** It still outlasts the node's wait of a second, but the old stall is not played |
| `receive`, in `by_hand.py` | It passes over an answer to no request | **Slightly weaker.** KafkaJS does so, but this does it whichever client it imitates. Such an answer to one that would hang up goes unseen |
| Two known issues of KafkaJS, in `test_late_requests.py` | Each is now a plain test. One demands two whole frames, for one segment. The other asks for versions as KafkaJS does | As strict. No answer may be split, and the commit must succeed at once. A connection with the old test's versions is now taken for Sarama's, and has its own test |
| `purge`, in `test_slot_starts.py` | After a failure, it waits a second after `DeleteRecords` | **Milder timing, and rightly.** The manual already gave other nodes that second |
| `test_stand_ins.py` | It expects an unlisted broker, in place of an error | As strict, for the new rule. Any error now fails it |
| The known issue of an old damaged object, in `restores.rs` | It is a plain test, and asks `CheckObjects` after the restore | As strict for the new call. A test of real processes demands that the command makes it |
| Known issues in `five_replicas.rs`, `moves.rs`, `force_seal.rs`, `input/tests.rs`, `test_late_commands.py` and `test_slot_starts.py`, and the slow reader's script | Each must now pass | Stricter. They keep their old cases. What is left of those bugs has new expected failures |
| `test_a_gap_has_the_form…`, the tests of aborts at gaps, and the codecs' samples | More cases | Stricter |
| `scrape_secured` | It reads three nodes, for one | As strict. Its old caller only gathers the metrics' names |
| `hostile/mod.rs` | The new change of settings also ends the running attacks | As strict. Its twin already did |
| `Nodes.up` | It waits up to 60 s for a killed node's process to end | As strict. The kill is the same, and only the restart waits, for the ports |
| The tests' ports | They are [leased](bugs/a-test-lost-its-port.md) | As strict. No limit or demand has changed |
| The audit's `five_clients.py`, and its checks | Its faults have moved to `single_faults.py`. The new ledger's clients need not cut a call short | As strict, with the same times and draws. No old scenario has such a client |
| Seven mutants that had survived | They name unit tests, in place of scenarios | Stricter than surviving. They show that each rule is there, and not that a cluster needs it. The scenarios stay |
| Seven other mutants | They quote other code, to follow it or to compile | As strict. Each undoes the same rule and names the same test |
| `tests/golden/`, and the encoder in `native_calls.py` | New and changed forms of version 5, which no release has | As strict. No earlier version's form has changed |
| `is_cut_away` | An empty partition may go once its topic has had any request to delete records | **Slightly wider, and rightly.** It has no record to lose |
| The tests of a table below a title, and of an old damaged object | Each has one more demand | Stricter |
| `test_wrong_clocks.py` | Its helpers are renamed, for a new expected failure | As strict |

The audit's migrations demanded the build's newest version. They now demand its oldest, since version 5 waits for `tidelog upgrade`. Both were 4 in release 0.3. No second reader has checked that change.

## Mistakes of the random search

The seeds are of bbd0a62c, with `--exactly-once`. No second reader has checked these yet.

| test | change | why it was wrong |
|---|---|---|
| `check_size_kept` | It counts partitions that went on request in the same step, unless they are ancestors | In 9300249, one entry deleted p5 for the size, and then p4, which was sealed later and wholly cut away |
| `check_size_kept` | It passes if the map before had a retention by age too | In 9316470, a node applied entries 489 to 495 in one turn: an expiry by age, and then the end of that age. `is_as_judged` refuses the other order |
| `check_failures_after_losses` | A renumbered batch that has been read from after the loss is not one of the five | In 9302533 and 9311381, the slot refused just five for the loss. The sixth was stored, timed out, and came again under a new epoch, which fails without any loss too |
| `Stored::orphan` | An object with records may stay if its partition was emptied by force and then trimmed away | In 9305931 and 9317621, the map keeps it on purpose, as a last copy. The check had allowed that only if no map, not even the old cluster's, had named it |
| `put_a_backup_back` | The operator names a metadata voter of the backup | In 9400727 and 9401163, with `--going-back`, it named a drained node that was in no group, and was rightly refused |
| `KafkaMember` | Its timeout of 600 ms doubles up to 2.4 s, until a commit succeeds | **Milder timing.** In 9309821, 9310501 and plain 9200038, the coordinator's syncs took 310 to 440 ms and a link was cut. A commit took two syncs, and was given up every time. Nothing promises 600 ms, and the group's deadline is unchanged |
| `a_damaged_compacted_file_keeps_its_start…` | It skips no seed, damages the middle of a chunk, and demands that records are cut off | Stricter. In seed 10 every holder mended the file by itself, as it can where the damage is between records. That case now has its own test |
| The cause of `NoRoomForKey` | Fewer than 1,000 vans may be refused beside the topic of transactions too, if a small node has said that its tables are full | **Slightly wider.** It had allowed that only beside the usual topic. 10300823, 10301218 and 10305635 of 89561b28 have none. Their other two topics had taken 29 to 36 kB of the 64 KiB for keys |

## The scripts of earlier releases' bugs

Two outside scripts on a sealed partition without holders failed on release 0.3.0 and since. The scripts are out of date: they lack `--give-up-history`, which that release's manual asks for and the command's error names. With it both pass.

## A second reading of the changes since ea447f6c

A model that wrote none of them read the tests that changed from ea447f6c to e3420e2c, [the search's mistakes](#mistakes-of-the-random-search) included. It ran nothing.

| test | verdict |
|---|---|
| `a_leader_whose_clock_is_fast_looks_for_silent_keys` | **Weaker.** `variant` takes the seeds from its name, and plays one. So this build's three seeds became one other. As strict: no variant for this build |
| `a_commit_that_its_participants…` | Its seeds had changed in the same way, and are restored. It plays six more at version 4 |
| `a_child_stops_answering…` | **Weaker.** Its trap may be empty on every seed, so it can pass with no silent child. It has since been made to demand a catch on three seeds |
| `KafkaMember` | **Milder timing, after failures.** Commits that always take 0.6 to 2.4 s now pass, on fast disks too |
| `check_size_kept` | **Weaker.** If the map before had an age, any expiry passes this check, however young. Counting what went on request in the same step is right |
| `check_failures_after_losses` | **Wider.** Any number of renumbered batches may fail if they are read after the loss. That can hide needless failures, and no loss |
| `Stored::orphan` | **Wider.** An object of an emptied partition may keep records that were deleted on request |
| The cause of `NoRoomForKey` | **Wider.** A needless refusal beside the topic of transactions now passes too, on the node's own word |
| `on_offset_of_another_history` | Stricter after a loss. **Wider** for a drawn offset, which now needs no loss |
| `comes_clean` | **Wider, for the new rule.** It limits placeholders in all, and not in each file |
| The racing owner | **Milder disks:** slow for a second at each deletion, and no longer for 2 to 12 s. It finds its race, which it did not. Other seeds keep the long slowness |
| Two scenarios of clocks in `positions.rs` | **Narrower.** They run only at version 4, though version 5 needs their rules if most clocks are wrong |
| `a_doubtful_seal_refutes_only…` | **Deleted with its rule.** A start is now too early once a wrong date has come, which is a known issue |
| `retention_does_not_wait_for_a_read…` | It must pass, and checks consumers. **Milder timing:** 90 s, for 13 |
| `a_migration_without_most_voters…` | **Deleted.** Its successor demands service, but is simulated, with no real folders of release 0.2 |
| `a_checkpoint_of_a_drill…`, `a_topic_that_a_restore_lost…`, `Nodes` | The same demands, for the new rule. Writes to a copy at the original's addresses now need `--take-over-store` |
| Two expected failures of write quotas | They moved to what is left. KafkaJS's single request has a plain test, which ends at the refusal, so its retry is not played |
| Six mutants | Five name unit tests, which show that a rule is there, and not that a cluster needs it. One names a new scenario |
| `receive`, `a_damaged_compacted_file_keeps_its_start…`, the detector's test, `sick_links.py`, `test_wrong_clocks.py`, added cases, and other former expected failures | Stricter. But the clocks' tests now wait for the nodes to hear the time, so they miss the second after a step |
| The rest, and `tests/golden/` | As strict. Only forms of version 5 changed |

`docs/promises.md` is unchanged, and `docs/limits.md` weakens nothing: its two cuts are known issues now.
`docs/recovery.md` promises less. A misdated record counts as saved at its seal only until its date has come, now in every stream.

Each entry that left the known issues has a test that must pass, except for these parts:

- **A slow read of history after a restore from a failing store** left with no fix or test. Only the claim has those.
- **A new native reader beyond 4,096 cut slots** left as never true. Its test has two slots.
- **Seed 8401160** is not traced. It only looks like the entry that now covers it.
- **Retention that waits for a lost page** has no test, as a lost object has.

## A word on the time no longer lapses

`a_word_from_before_its_own_clock_stepped_soon_lapses` has gone with its rule, which allowed 5 s of wrong dates. `no_record_is_misdated_once_most_clocks_have_been_put_right` allows none.
`test_a_node_that_wakes_gives_no_earliest_offset_from_before_a_purge` was expected to fail. It now pauses each node twice, for two lengths of time, with three connections, and demands the exact offset.

## Forgotten jumps and emptied partitions

`known_issue_a_jump_that_a_slot_has_forgotten_counts_as_lag` gave the sum its jumps by hand, so it could not see them being found. `test_a_jump_that_a_slot_has_forgotten_is_no_lag` demands exact lags of real nodes.
`test_no_place_expires_with_a_partition_that_compaction_has_emptied` waited for that partition to go, which it no longer does alone. It waits for a later one of another topic, makes the same demands, and then demands that it goes with its children.

## What was restored after that reading

| test | now |
|---|---|
| `retention_does_not_wait_for_a_read…` | **Restored:** 13 s, and it still checks consumers |
| The racing owner | **Restored.** After its race, every racing seed has 2 to 12 s on slow disks, with deletions up to a second after the drafts |
| Two scenarios of clocks in `positions.rs` | **Restored** for this build, on their earlier seeds. They also run at version 4, and with all clocks wrong |
| `on_offset_of_another_history` | **Restored.** A drawn offset needs a slot that was cut short again |
| `a_migration_without_most_voters…` | **Back,** on the same real folder. It demands that the node lists its streams, since one voter of three can commit neither a version nor a record |
| `KafkaMember` | 600 ms again, unless a disk is slow just then. After a timeout it adds twice that disk's handicap, which is what two syncs cost |
| `check_size_kept` | A partition that went below the size must be as old as the age of the map before, by the true time since it last grew |
| `check_failures_after_losses` | A renumbered batch is left out of the five only if it was in the log when its producer was told. That fails without any loss too |
| The cause of `NoRoomForKey` | The 1,000 vans shrink only by the share that topics' tables have taken on a full node. That is stricter than at first beside the usual topic, where any refusal passed |
| `comes_clean` | It limits the placeholders in each file and object |
| `Stored::orphan` | **Narrowed, and not restored.** The old form contradicted the older `an_object_that_a_restore_has_left_outlasts_a_deletion_on_request…`. A request must now have covered that very partition, and the map must list the object as a last copy |

## Lost acks before a jump

`known_issue_a_jump_waits_for_the_answers_to_its_keys_lower_numbers` demanded a fix that was undone, and not an outcome. The two tests of `tests/http/test_lost_acks.py` replace it, on real processes.

## The faked syncs

`faked-syncs-…` now wait until every node writes to the kind of file whose syncs they fake, and fail if that takes two minutes. The faking lasts as long, and the same breach must be found. [Why](waits-repeated.md#a-control-that-missed-its-breach).

## With the map's late commits

| test | change |
|---|---|
| `test_a_restore_keeps_a_prefix_of_a_key_whose_marker_was_not_archived` | It is still expected to fail, as `…_whose_commit_is_in_no_catalogue`. It restores the store as it was just before the commit, since a catalogue may now follow that in time |
| `an_emptied_store_gets_them_all_back_from_one_node_too` | Stricter: 5 s, where it was 40 |

## A second reading of the changes since d7784109

These verdicts are model-labelled. A model that wrote none of the changes read those from d7784109 to 6d545b68, which include the seven sections above. It ran no Rust test or mutant. Each is compared with its form at d7784109.

| test | verdict |
|---|---|
| `…_whose_commit_is_in_no_catalogue` | As strict, for the case that is left. Its old case must now pass, after 15 s |
| `known_issue_a_jump_waits_for_the_answers…` | Stricter for the fixed case. **Weaker for what is left:** it failed every time, and its successor is allowed to pass |
| `test_no_place_expires_with_a_partition_that_compaction_has_emptied` | **Milder, with its rule:** the partition is now kept while places are judged. A new expected failure has it deleted, but judges only a Kafka offset, and no native checkpoint |
| `a_word_from_before_its_own_clock_stepped_soon_lapses` | Deleted with its rule. Its successor allows no wrong date. **Narrower:** nothing now bounds an old word's life at a node whose peers do not answer |
| The mutants of the brake's limit and of moves for balance | **Weaker in kind.** They name a unit test and a test of the controller, which show that the rule is there, and not that a cluster needs it. Their old scenarios stay, and had stopped killing them |
| Four more mutants | Stricter, since they had survived. Fewer seeds make a kill no easier. `scripts/mutants` has run none of the six |
| `check_size_kept`, `check_failures_after_losses`, `Stored::orphan`, `KafkaMember` | Stricter. Each still excuses a narrow case that it did not at ea447f6c |
| The cause of `NoRoomForKey` | Stricter, unless topics' tables fill the node. Any refusal passes then, as before |
| The check of a restore, with `take_last_deletions` | **Wider, and rightly.** A partition may be missing if the best salvaged log had deleted it. That deletion must pass the checks of retention |
| `world/receiving.rs` | As strict. It withholds frames only from a suspended node, whose real process ends |
| `faked-syncs-…` | As strict. The fault starts later, lasts as long, and must still be found |
| The racing owner, `on_offset_of_another_history`, `comes_clean`, the clocks in `positions.rs`, `waits.rs`, `goodput.rs`, `emptied_stores.rs`, `retention_does_not_wait_for_a_read…`, `a_shard_that_a_restore_has_lost…` | Stricter: more faults, cases or seeds, or tighter limits |
| The former expected failures of a waking node, a forgotten jump, an idle producer and a new credential | Stricter. They must pass |
| `compacted_disasters/`, `test_forgotten_names.py`, the audit's harness, `tests/golden/` | As strict. Code was moved or added, and only forms of version 5 changed |

That reader then changed `test_a_salvage_keeps_a_commit_that_its_slot_had_not_heard_of`, whose set-up failed in 2 runs of 8: its producers share one coordinator, which could be the paused node.
They now avoid that node, and all seven commits must be confirmed and kept, where one was enough. Each may take 60 s, and not 2. No second reader has checked that.

## With a seal that old reports had dated

| test | change |
|---|---|
| `Vans.await_dates` in `test_wrong_clocks.py` | It also waits until the controller dates a new stream by the clocks as they are set, as it did before the recount. No check has changed. [The case that it had reached by chance](bugs/a-seal-was-dated-by-clocks-since-put-right.md) has an expected failure of its own |
| `test_a_start_passes_no_record_from_before_every_clock_went_back` | It reads with `--until-end`, since [an `--until` now waits](bugs/a-fast-readers-span-ended-early.md) for the nodes' slow clocks. It checks the same start |
| `read_while` in `test_wrong_clocks.py` | It moves every clock on, and not only the reader's, for the same reason. No check has changed |

`test_a_shard_that_is_down_holds_up_no_other_part_of_a_retry` was an expected failure that tried once. It must now pass, and repeats its retry of 5 s for up to 90 s, so that a busy machine cannot fail it. Without the fix, none of those retries stores a record. No second reader has checked that.

## The first members of the audit's groups

They now join under the group's lock. `asyncio-dying-members` had [taken that lock first](a-starved-audit.md), found no member and stopped. No limit, load or check changed. No second reader has checked that.

## With a restore's offsets

`test_a_restore_keeps_no_transactions_records_without_its_offsets` was expected to fail, and must now pass. Its jobs stage their offsets just before they commit, which is harder.
`test_a_salvage_keeps_a_last_commit_that_has_a_groups_offsets` must now pass too, and checks the offsets. No second reader has checked either.


## After six seeds of 319aca7b

No second reader has checked these.

| test | change |
|---|---|
| `Lineage::observe` | Stricter. [An excused finding no longer ends its pass](bugs/an-excused-deletion-hid-later-partitions.md) |
| `KafkaMember` | **Milder timing, in one case.** After a timeout it [adds twice a late sender's handicap](bugs/a-simulated-member-gave-up-every-commit.md), as it did a slow disk's. The limit of 2.4 s for both, and the group's deadline, are unchanged |
| `a_migrations_roll_does_not_wait_for_children_on_stalled_disks` | As strict. Its script is now shared with a test of five nodes |

## What was restored after the reading since d7784109

No second reader has checked these.

| test | now |
|---|---|
| `known_issue_a_jump_waits_for_the_answers…` | What is left of it again has a test that fails every time: `known_issue_a_child_knows_the_numbers_that_a_key_had_before_it_jumped`. The test of real processes stays |
| `test_no_place_expires_when_an_emptied_partition_goes_with_another_slots_records` | **Restored.** It judges a native checkpoint too, which expires as Kafka's offset does |
| `a_word_from_before_its_own_clock_stepped_soon_lapses` | Two scenarios demand a right date after its six seconds, with no controller. The one for a node that reaches nobody [is expected to fail](bugs/a-lone-node-keeps-an-old-word-on-the-time.md) |
| The mutants of the brake's limit and of moves for balance | **Restored.** Each names a new scenario. With syncs of 300 ms a merge takes 10 s, and without the rule 14 s on one seed of three |
| [Sixteen mutants that had survived](sixteen-surviving-mutants.md) | Four name unit tests, which show that a rule is there, and not that a cluster needs it. Seven play fewer seeds, and four of those leave out a seed that fails with the rule. Every old scenario stays as it was |

## A second reading of the changes since bc384b72

These verdicts are model-labelled. Two models that wrote none of the changes read those up to d69794c9. They ran the Python tests, and only read the Rust ones.

| test | verdict |
|---|---|
| `KafkaMember`'s timeout | **Milder,** as declared |
| The Kinesis retry beside a shard that is down | It must now pass, but **has many tries** where it had one |
| `…_from_before_every_clock_went_back`, `read_while` | The same checks, but they **no longer cover `--until` at slow nodes** |
| Eight mutants | **They play fewer seeds,** and four of them avoid seeds that fail without the mutant |
| `test_a_restore_keeps_no_transactions_records_without_its_offsets` | Stricter, since it must pass. It drops offsets that are staged early, and passes if no record survives |
| `test_no_place_expires…` | Its native check cannot change the outcome while its Kafka half fails |
| `Lineage::observe`, `await_dates`, both salvages of commits, `fetch_back`, the overtaken search, the headers, a drill's advice | Stricter |
| The audit's first members, the golden files, and the scenarios that now share helpers | As strict |

## A second reading of the changes since 9d3d730a

A fault test may not be changed to make it pass, and a replacement must be as strict. So the tests, checkers and mutants that lost or changed lines between `9d3d730a` and `309ac398` were read again.
Nothing was run. The verdicts are model-labelled. No workload file changed, and no seed was found changed.
Tests that served only old cluster versions were meant to go, and the rule for numbered readings was meant to change.

| test | change | verdict |
|---|---|---|
| `tests/kafka-clients/test_migration.py` | It needs real older programs, named by `TIDELOG_OLDER_PROGRAMS`. Nothing in the repository sets that | **Weaker.** It is skipped by default, so no usual run has a real Kafka client or SDK live through a migration. Have a script build an older program and set it |
| `test_forgotten_names.py` | Deleted, with its six stories | **Weaker.** A topic that an earlier release deleted is still made again at offset 0, and the guards remain (`Positions::refuses`, `outdated::rewind`). No other test was found for them, so a consumer that skips such a topic's start would pass. Run the stories on a sample with such names |
| The simulator's check of topics, `Readings::are_sent` | A native numbered producer now allows holes too | **Weaker.** In such a run a consumer may be carried over any offset that has no known record, and a search may land after one. Match each hole to a kept reading, or bound them by the resends |
| The random runs' upgrade | It goes from this build to itself under a higher version | **Weaker.** Only scripted scenarios now migrate old data. Begin some storms from a sample |
| `no_object_gives_a_producer_in_doubt_a_wrong_count` | Its variant with release 0.2's objects is gone | **Weaker,** since those are still read. Spoil the object of the sample `archived-on-one-holder-2` too |
| `test_a_salvage_keeps_no_commit_that_only_a_deposed_leader_has`, in place of two tests | It sleeps a second, and never checks that the leader logged a commit | **Weaker,** since it can pass with nothing to judge. Unit tests with mutants cover the rule. **Mended:** the transactions now name a group, which a salvage lists only beside a commit. The leader's must have it and the others' not. With the commits left out, it fails |
| `test_the_earliest_offset_of_a_whole_topic_takes_no_search` | The store is taken away, where a node was paused | **Weaker.** It no longer shows an answer while a leader is frozen. **Partly mended:** `test_the_earliest_offset_is_given_while_a_leader_is_frozen` has three replicas. With one, the answer now waits for the leader, as the changelog says |
| The takings back of a key in `slot_claims/upgrades.rs` | Three tests became one on samples. `Ok(0)` became `is_ok()`, and the check that the partition has rolled is gone | **Slightly weaker.** Put both checks back |
| Sarama under a new credential, two tests | Expected failures now pass, with `--replaces` added | Right for that flag. The case without it is a limit, and has lost these tests |
| A migration without most voters, in the simulator and as a script | It used to serve. The simulator now asserts that it does not, and the script is gone | A feature was withdrawn with `--migrate-now`. A salvage and a restore are still checked |
| The recovery time of a Kafka group | 39 s more with members of the consumer protocol, and a pause of 47 s for 8 | Looser, and justified: the real gateway gives sessions of 45 s. Other consumers keep their limit |
| The audit's `too_many_keys` | 310,000 keys for 360,000 | Looser, by the digest's cost, and `docs/sizing.md` agrees. `audit/PROMISES.md` still said 360,000, and is mended |
| `check/resent.rs`, `check/saved.rs` | Numbers may skip where a predecessor or a wait allows. A saved resend must be found kept | Follows the new rule, and is stricter for resends. `may_be_passed` accepts a higher number in any stream, and `on_kept` does not check that its offset has no other record. Each is a line to mend |
| `check/lineage.rs` | Below version 6, maps are compared as older builds kept them | As strict as those snapshots allow |
| Jumps after a loss, first readings, the mirror, `misuse.py` | A refusal and a wait, or a kept reading | Follows the new rule |
| `test_no_place_expires_when_an_emptied_partition_goes_with_another_slots_records` | Its large record is twice as long | As strict. The limit now counts stored bytes, and it asserts more |
| `test_aio.py` | One test reads without `wait_for`. An expected failure now expects a refusal | Follows the fix |
| Drills, revocations, late commits, groups after a restore | Rewritten for the new behaviour | As strict |
| Other scenarios that posed as an older build | They start from samples, with the same assertions | As strict, though a sample fixes its history. The samples were not opened |
| Tests and mutants of versions 4 and 5 at run time, and rolling upgrades | Deleted | Meant to go |
| Other mutants | Removed with their code, or pointed at renamed tests | Not run. "A producer never goes back to a deleted stream" now names a test that makes no namesake, and should be run |

### The promises

`docs/promises.md` changed in two places, both for the new rule. A refused batch now "delivers" nothing, where it "stored" nothing.
P7 says that a reading is kept if its key "has had its number". But one that its key has only passed is also acknowledged and never delivered, if it names a predecessor or its stream has a wait. P7 now says so.

### The new limits

Most rows give Kafka's or Kinesis's behaviour, or two cases with the same bytes. The rows were read, and their experiments were not repeated. These give neither, and belong among the known issues unless they get more:

| row | what it lacks |
|---|---|
| A Kafka group whose commits cover only some slots | Its argument fits a group with no commits too, which does wait. Where a shard was silent the restore knows of the doubt, and the advice, `earliest`, doubles a job's output |
| A native or Kinesis reader that starts at the end halves a transaction | It is a choice. Kafka's `read_committed` begins before the open transaction |
| A restore hides a commit after 16,384 aborts; a slot's ninth gap; two partitioners after 65,000 keys; an old key in a second slot | Each rests on a bound that was chosen here. No likeness to Kafka is shown |
| A rescue cannot tell whose records are | It rests on this format, whose records name no producer. Kafka's do |
| A held first `EndTxn` from an older Sarama or franz-go | The row's evidence is for commits and `DeleteRecords` only |
| An administrator with an old list of brokers | It gives a cost of the fix, and no run in which Kafka says that there are no groups |

All of these are now known issues. Two had an argument that was weighed and not accepted: a list of fixed size cannot know every key, but its size is a choice, and no single place serves a start at the end, but a place that lists open transactions would, for native readers.

### Two bugs that the reading found

Both were confirmed by tests that failed first.

- A group in doubt waited only in slots that had a commit, though a slot's first commit can be lost like any other. Slots without one now wait while any slot of their topic is in doubt, which needs no new stored state. A group with no commit in the topic has nowhere to keep the mark, so `group admit` frees it, and the manual says so.
- Whether a credential administers a group was judged by the topics that the group already had, so it could add offsets of any topic that it may read. The request's topics now count too. They never make it an administrator by themselves, or one offset of a tenant's own topic would open any group that has only members.

### Changed after that reading

These verdicts are model-labelled too, by a reader who did not make the changes.

| test | change | verdict |
|---|---|---|
| `test_compaction.py`, with a store | Its cluster has `--backup-window 0s` | As strict. It looks for old values in the store, which the window now keeps on purpose |
| `test_comparison.py` | It takes the nodes' ids from `DescribeCluster`, with fenced ones | As strict. Ids were always left out of the comparison |
| `a_backup_that_is_taken_node_by_node_keeps_…` | Only the van that skips a number is expected to wait | As strict. The other must now be stored at once |
| `a_cut_off_node_serves_deleted_values` | It judges its readers whether or not the tombstone has gone | Its set-up waited for the tombstone to go, which the fix now prevents, so it gave no verdict. No second reader has checked this row |

## What a cut may have kept

Three tests of restores had been loosened, since a cut may or may not have their last records. These verdicts are model-labelled, by a reader who had not loosened them.

| test | it allowed | now |
|---|---|---|
| `a_replaced_cluster_sends_its_clients_to_the_restored_one_until_it_is_reopened`, `a_restore_keeps_checkpoints_and_groups_and_fences_the_old_cluster` | Any of the last records, even twice or with holes | Exactly those before the losses that the restore lists |
| `test_history_outlives_an_outage_of_the_store_and_then_every_node` | The last record anywhere, any number of times | Once and in its place, or not at all |
| the simulator's `check_key_seqs` | Any jump within 255 readings of a loss | Any jump across the loss itself. After it, only a silent sender's, once a reading beyond the gap is 30 s old |

## To end races on a busy machine

[The causes](races-in-tests.md) are traced elsewhere. These verdicts are model-labelled, by whoever made the changes, and no second reader has checked them. No promised limit was changed.

| test | change | verdict |
|---|---|---|
| Every Python test that splits, merges or rolls, and Rust's `roll_all` | A reshard that meets another, or is rolled back, is asked for again. One whose parent the controller has rolled goes on with the child | They no longer notice a rollback on a healthy cluster, which `faults::many_reshards_at_once` still does. Any other refusal fails them |
| `test_retention_bytes.py` | Each thousand records go as one batch | As strict |
| `test_a_revocation_denies_no_batch_that_is_stored` | It asks a node that is awake, and asks again until the revocation is listed. Each try must fail | As strict |
| `test_a_bad_change_changes_nothing_and_a_withdrawal_names_…` | It asks a node that is awake | As strict |
| `test_a_leave_that_timed_out_can_be_waited_for_again` | Another member joins and leaves first | As strict |
| `test_a_chain_of_three_clients_copies_each_record_once` | franz-go's copier makes a new client after a refused dial, where it exited | It allows that one listed limit. Each record must still be copied once |
| Ten waits for which brokers are listed or lead, in `test_retries.py`, `test_departures.py`, `test_workers.py`, `test_stand_ins.py`, `test_slow_stops.py` and `test_answers.py` | 180 s, and not 30 | Looser in time, which none of them was about. A quarantine lasts 60 s |
| Python tests' commands | Time out after 60 s, and not 15, as Rust's do | Looser in time. No promise rests on it |
| `go_back_twice`, and the drills' backups | They give up any node, and not only the first | As strict |
| Tests that freeze a node | They wait until it has stopped. One has lost its sleep | Stricter |
| Python tests under the runner | Their clusters are in memory | They no longer meet a real disk, unless they are run by their own scripts. Rust's still do |
| The unit tests of `Headroom` | The new thresholds | Follow the change |
| `sit_out_a_quarantine`, between tests that share a cluster | Waits up to 90 s, and then goes on | It could hide a node that stays unlisted after an earlier test |
| The short audit | Its clusters are in memory | It no longer meets a real disk |
| `a_cut_on_slow_disks_holds_writes_for_under_fourteen_syncs` | Its limit went from 16 syncs to 12, failed on other seeds, and went to 14 | Stricter than before, and far from the aim of six |
| `the_most_offsets_that_groups_may_have_fit_the_memory_even_in_a_restore` | Its restore times out after 60 s, as other commands do, and not 15 | Looser in time. It is about memory |

## The audit and kept readings

`a_partition_has_a_record_at_every_offset` failed in every scenario since resends are kept, because those take offsets and no reader gets them. The whole audit had not been run since.
The harness now lists them with `stream strays --all`, which is new. The delivered and the kept must fill each partition exactly, and each kept one must repeat an earlier delivered record of its key. So a hidden record still shows.
A bound on the holes by the count of resends was the other option, and would have let one pass. No second reader has checked the change.

## Restores' receipts

| test | change |
|---|---|
| The simulator's restores "without tails" | As strict. They skipped the replay, which the claim now refuses. They replay from a store whose tails all read as damaged |
| Raw claims in `restores.rs` and `closing.rs` | As strict. A spare machine replays the cut first |
| The mutant "a restore does not go back to an abandoned try's cut" | Deleted with its rule. Its test stays |
| `comes_clean` | As strict. It leaves out changes whose batch has failed, as a producer's first may after a restore, and so also demands that those are not stored. No earlier caller has any |
| `compacted_disasters/backups.rs`, as a second reader found it | Its rework was as strict but for one case. The first rescue of a lost commit had run whether or not the child was absorbed, and had come to skip the seeds in which it was. It now plays both. The former known issue demanded a whole rescue with no table left. It demands that still if the child was not absorbed, and otherwise a refusal that keeps the file, which is the fix |

A draft of a compacted topic's restore from a cut had failed at the jump of offsets. That was the model: it numbered changes by their slot offsets. With the model that outlasts losses it passes.

## The audit's van in a disaster

`every-api-restore` and `life-after-a-restore` failed: their numbered van was refused for good after the loss. It named no predecessors and never resent, and the rule now lets a silent van pass a gap only once it has repeated its lowest refused reading.
It now names predecessors, as the manual asks, under the same limit of 20 s. So the audit no longer has a silent van in a disaster, which only the simulator's scenarios play. A second reader found it **less strict:** the old van had shown a real change. One that never resends went on at once after a restore in release 0.3, and now stays refused. That is the rule for numbers, and the changelog now says so. The same reader found the other changes of this day as strict as before.

## A hole that waits for its entry

`only_a_client_that_never_overtakes_itself_jumps_where_no_loss_is_known` took any placement for a stored batch. [A hole is now a placement too](bugs/a-deposed-leader-saw-a-hole.md), so it asks whether the batch is new, as its neighbours do. A second reader found it as strict: a refusal was never new, and the two that are stored must now be new too, where a repeat would have passed.

## A second reading of the tests that start from samples

A second reader, who wrote none of them, read each line that these files lost between `9d3d730a` and `64111e75`, beside the scripts in `tests/golden/recorder.patch` and `scripts/golden-stores`.
Nothing was run, and the samples were not opened. The verdicts are model-labelled.

| test | verdict |
|---|---|
| `a_migration_under_load_survives_a_crash_at_any_step` | **Weaker, and restored.** Its topic's native producer had become one of Kafka's, so no native reading reached an old topic during those crashes. `a_migration_with_a_native_producer_of_a_topic_…` plays that again |
| `an_old_van_keeps_its_slot_if_kafkas_producers_fill_a_list_before_the_read` | **Weaker, and restored.** Its first turn came before the read, and now both come after. `--skip-reading` still leads there, which `an_old_van_keeps_its_slot_though_the_read_is_skipped` plays |
| `a_claim_to_a_key_that_the_read_has_taken_back_is_not_honoured` | **Slightly weaker, and restored.** It had come to restart the node before every try, and `…_before_any_restart` does not. `Ok(0)` is back. So is the check of the roll, but that cannot fail, since a migration rolls every partition |
| `an_old_topic_takes_no_write_until_it_has_been_read` | Its producer is Kafka's now. A native one must wait in `a_write_waits_until_its_topic_has_been_read_…`, after a restore, and one line holds up both |
| The rest of `slot_claims/`, and `slot_jumps.rs` | As strict. The scripts have the old steps, and the tests the old assertions. `NotKept` went with serving at version 2. The keys of `store-expiring-vans-and-stray` expire 1,000 days after it was recorded, late in 2029 |
| The rest of `migration.rs`, and `earlier_build.rs` | As strict, with more versions. Serving unmigrated went with `--migrate-now`. Three tests of going back now run this build against a later one |
| `no_object_gives_a_producer_in_doubt_a_wrong_count` | Its turn with release 0.2 went with the old native protocol: no producer of today's can have written to a partition that that release archived. Readers of such objects keep their tests in `lost_holders.rs` |
| `kafka_groups.rs` | As strict, through real gateways. The pause of 47 s follows their session. The known issue became a demand that the group wait |
| `transactions.rs` | As strict. The turns that ran at version 4 went with it. The known issue became a demand that the group be held |
| `lost_tables.rs` | As strict. A key's jump must be refused first and stored after 30 s, by the new rule for numbers |

**A silent van after a restore** is tested in the simulator with the real producer: `after_a_restore_a_silent_van_has_time_to_resend_…` and five more in `numbers.rs`, `expect_jumps` in `heirs.rs`, and two thirds of the search's numbered vans.
On real processes, `after_a_loss.rs` checks only its first refusal. **None was found that shows it going on after its 30 s,** so the audit's change stays weaker by that.

## Hidden records come back

`test_the_old_folders_tell_of_transactions_that_were_open_at_the_cut` asserted that a replay leaves out what a transaction had written before the cut. [Those records are now printed](bugs/salvage-after-from-first-principles.md), so it demands them, once and in order, and no longer looks for them with `read_uncommitted`.
`a_lost_commit_is_counted_though_its_records_are_not_lost` went with the function that it tested. The same test of real processes has that case, as its topic `early`.

A second reader, who wrote none of them, read the three tests before and after. Nothing was run. The verdicts are model-labelled.

| test | verdict |
|---|---|
| `test_the_old_folders_tell_of_transactions_that_were_open_at_the_cut` | **Stricter on the replay, weaker in one check, and that is restored.** Its new counts are right: `first` and `second` are added to `pay`, `undone too` is left out, and `written` is added to `early`. But no other test was found that reads a restore's hidden records with `read_uncommitted`, which the manual still advises. `produce` no longer meets an abort's marker here, and the tests of `ingest` have that |
| `a_lost_commit_is_counted_though_its_records_are_not_lost` | Rightly removed. `early` has a commit whose records are all restored, and `pay` an abort that is not counted. A commit that the restore knew of is now meant to count for nothing, as in `no_record_is_printed_whose_commit_the_restore_knew_of` |
| `test_the_old_folders_count_an_untold_commit_whose_records_were_archived` | Stricter. It was expected to fail, and asked for any commit. On the same staging it now demands exactly three, and their records once and in order |

## A hole names its partition

Three tests had compaction drop lost records, and expected no partition to be named. [That was the bug](bugs/salvage-after-from-first-principles.md#what-compaction-has-dropped). A second reader found the second as strict and the third stricter. The first is stricter on records, but **weaker on names:** with a hole it accepts any partition, and should pin the absorber.

| test | change |
|---|---|
| `only_what_is_lost_is_printed_whichever_cluster_has_absorbed_partitions` | It demands that some partition is named exactly if fewer records are printed than were lost, and that all are printed unless the old cluster has compacted |
| `a_file_from_before_it_absorbed_others_does_not_stand_for_them` | Its lost records are now five of different keys, so that none is dropped. Its checks are the same |
| `test_no_transaction_is_taken_for_plain_records_once_it_is_compacted` | `print` must print the same record, and then fail. Since both commands now fail, it checks each one's reason |

## A light caller that never had to overtake

After [final refusals came to wait for a confirmed leader](bugs/a-deposed-leader-saw-a-hole.md#every-other-refusal), `kafkas_producers_keep_their_order_with_an_id_and_without` failed with syncs of 1 ms. It kept every promise, but no light caller went ahead on its one seed.
Of that seed and the next 29, all kept every promise and only that one missed the mark. The earlier build's share was not measured. The mark is now `reaches_by_chance`: the same seed is still played and judged, and then up to two more, until one reaches it.
A second reader found it as strict on promises, and looser only on the mark.
