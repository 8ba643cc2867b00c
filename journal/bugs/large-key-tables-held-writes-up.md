# Large key tables held writes up

**Found by** a review, with the fleet's own four million keys. There were three ways. No record was lost or doubled in any.

**A busy partition could not split.** At 30,000 numbered records a second and syncs of 100 ms, 8 of 8 reshards were rolled back. Writes could
stop only once a child lacked under 2,048 rows, and more than that changed while one piece travelled. Now a child that has committed a piece
with all that there was has *caught up*, and its last piece may hold up to one and a half pieces' worth. Pieces go on being sent meanwhile,
so two children are ready together. Test: `keys_change_faster_than_the_last_piece_may_be_small`.

**A crash at the seal stopped writes for 9.5 s.** The new leader began a stream of its own, and sent three million rows again with the parent
sealed. Now the `Seal` of a table of over eight pieces carries each child's last piece. Those must have every row, so that seal first waits
for the entries in flight. The pieces are in no snapshot, which keeps that format as it was, and a sealed replica that has them takes none.
Test: `a_leader_dies_at_the_seal_of_a_partition_with_a_large_key_table`, which without the wait fails for a doubled reading.

**A restart of all nodes took over 7 s.** A snapshot was due after eight times its size in entries. With tiny records that is twelve for each key,
and each costs a look into the table. A record with a `key_seq` now counts as at least 128 bytes, so about two for each key are replayed.
Test: `a_restart_replays_only_a_few_small_records_for_each_key`.

**Cost.** The seal of a large table pauses writes for up to one more commit, and its new entry needs cluster version 3. Streams of numbered records
under 128 bytes write more snapshots: about 20 bytes a record, where it was as little as 3.

**On real processes,** four rolls of the busy partition succeeded, and the write after the crash took 0.4 s.

**Keys that changed faster still.** A partition whose keys changed by more than a whole piece (16,000 rows) in the time of one commit could not be resharded at all. Once a piece has
gained nothing, the leader now has one entry of records in flight, and none while a child lacks more than a limit. That falls by half of what each piece carries.
A child that is silent for 1.6 s lifts this. Tests: `keys_change_faster_than_whole_pieces_can_carry_them` and `a_child_stops_answering_while_writes_wait_for_its_pieces`.
It costs such a partition all but about 8,000 numbered records a commit, for as long as the reshard lasts. At first one large batch then held writes up for seconds, while
small pieces worked it off. So a piece may now be four times as large while writes wait for it.
And with the random search's pieces of about 100 bytes, the brake as good as stopped writes (seeds 20940, 22832, 24325 and 771000053). It now needs pieces of 4 KiB, where a real node has 512.

**A second reader** killed the leader, or every node, at four steps of a split and of a merge, at cluster versions 2 and 3, with keys changing fast, and then sent every reading again. None was stored twice:
`large_tables_that_change_fast_are_handed_on_whole_through_a_crash_at_any_step`.

**A second reader** found that `a_key_table_must_be_sent_again_to_a_leader_that_is_left_with_one_follower` no longer sent its table again, since the seal now carries it. So its mutant survived. It is now played at cluster version 2 as well.
