# A restore left a gap that nobody had accepted

A second reader found four faults in [the fix that keeps what follows a lost partition](a-restore-emptied-all-that-followed-a-lost-partition.md). None was released. The tests are in `gaps.rs`.

**A gap in place of a prefix.** A restore took a partition to be lost for good if any one folder had been salvaged, or if its holders had been silent for a few seconds. Neither shows that. So a key lost a reading and kept the next,
no reader was told, and its van could not send the lost one again. The simulator's check had been loosened to match: after any salvage it allowed a gap at any sealed partition.

Nothing in the store says whether a holder will return, or what a gap costs its readers. So only an operator can leave one: by `partition force-seal` before the restore, or by `--accept-gaps` at it. Otherwise each key has a prefix,
and the later objects stay. The checks allow a gap only with that word, at a partition that is wholly emptied, and a third of the random search's restores give it.
Tests: `a_salvage_of_a_minority_keeps_a_prefix`, and `a_restore_keeps_a_prefix_though_a_partition_seems_to_have_lost_every_copy` in `given_up_history.rs`.

`force-seal` had also told an operator who came within 12 s of the loss that the partition "is sealed already", which read as final. It now waits to see whether a holder returns.
Tests: `a_partition_whose_holder_has_just_gone_down_cannot_be_given_up_yet`, and the process test `a_partition_whose_holder_has_just_died_is_given_up_or_restored_past`.

**A batch was stored twice.** An heir dropped the rows of Kafka's producers if its ancestor was older than a gap, however long ago that was. A batch in doubt that was kept was then stored again. The rows are kept.
Test: `a_batch_that_was_stored_after_a_gap_is_known_after_a_forced_seal`.

**A lost number was called saved after a merge.** A parent that was still frozen for one merge could hear at once of its end, of a gap and of the next merge. It began to send its table, and then thawed and noted the gap.
The child was younger than the gap, and trusted the first piece. Such a parent now thaws first. Test: `a_parent_that_is_frozen_for_an_old_merge_notes_a_gap_before_it_sends_its_table`.

**And after the salvage of a cluster at version 2.** The gap was noted before the map had its new version, and so was not noted. Test: `no_number_in_a_gap_is_called_saved_after_the_restore_of_an_older_cluster`.

**Cost.** A flag, and a request in cluster version 3. An operator who restores without it, past a partition that `status` had warned of, gets the later records only from `tidelog dump`.
A Kafka batch's retry was still acknowledged after its partition had been given up, [until later](a-batch-that-was-given-up-was-acknowledged.md).

**Rejected.** Refusing such a restore until the operator chooses: a script that restores must not stop because a holder was silent in the last catalogue.

**Also tried,** and sound: a give-up at each step of a merge, and Kafka's consumers and a group at each of six missing pages (`missing_pages.rs`).
