# Compaction passed a transaction by its age, and it vanished

Independent tests of compaction and of transactions found it. After a move of the folders, a committed transaction's keys had their old values again, and a deleted key was back.
While a transaction was open for over an hour, a `read_committed` consumer got no value for keys that had one.

A round took an undecided record for one whose marker is lost, if any of its sources had a record an hour later. A transaction of one second met that, if its partition rolled meanwhile and a sibling was sealed later.
No later round looked at the record again, but one dropped its commit marker. And after any jump in the offsets, readers took a record without a marker for aborted.

There are three changes, since topics of release 0.3 have such *leftovers* already.

- A round passes an undecided record only if the map shows a loss after it. Twelve hours instead of one would have cured only the long transaction.
- A round that may drop a commit marker first surveys all earlier partitions. It decides the leftovers whose markers it finds, and keeps those markers for one more period. Never to drop a commit marker would keep ten a second for each slot of a Streams job.
- A jump that lost nothing no longer makes a missing marker an abort. That is what saves a leftover whose marker has gone.

The first version of that had the leader leave such jumps out of its answer. The random search then had a reader deliver an uncommitted record: it held the record while a backup from before it was put back without a word, which passes for a move.
So the leader names every jump again, and says how far losses reach, and a reader calls a record committed only if its scout has found that very transaction in the log. Readers of release 0.3 still hide such a leftover.

The survey also stopped once it had 65,536 aborts to remember. Without the rule of age, a transaction whose marker lay beyond those would have held its slot up for ever. It now goes on for the markers of those that it knows.

A leftover whose marker release 0.3 has dropped stays as it is, and supersedes nothing. Only the slot's ledger could tell it from one that is still open, and a round does not read that. So after a *loss* it is still hidden.

`compaction_keeps_transactions_whole_through_a_move_however_old_they_seem` plays the whole story. The tests of `judge` and `pass`, and `a_record_without_a_marker_is_committed_across_a_move_but_not_across_a_loss`, have each rule.
No format changes. In a topic that has had transactions, a round that drops tombstones reads the sealed records once more. While the controller runs release 0.3, a newer worker may keep commit markers.

**Cost.** That second read. An open transaction now holds up its slot's compaction, however old it is.

## The ledger decides a leftover

A round now reads that ledger, if its survey has found a leftover and no marker. A transaction that had ended at some partition's end has had its marker, and only a commit's is ever dropped.
The leftover's own partition will not do, since the transaction was open at its end. Nor will the round's newest source, since an abort's marker may lie in a clean partition between, which the round does not read. So it asks the newest target whose tombstones it drops, of which it has every ancestor.
A leftover before a loss or a gap stays as it is.

A topic that nobody writes would never have had such a round, so the migration plans one for each compacted partition of a topic with transactions.
**Tests:** `a_record_whose_marker_release_0_3_has_dropped_is_made_plain`, `a_migration_has_a_round_drop_tombstones_in_a_compacted_topic_with_transactions`.
