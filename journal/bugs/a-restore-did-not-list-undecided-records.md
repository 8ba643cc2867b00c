# A restore did not list the archived records whose marker it had lost

**Found by** an independent test of restores. A transaction committed just after a roll. The restored topic had 1 and 3 of a key, and not 2, which lay below the offset from which the loss was listed.

**Cause.** The marker was lost with the open partition, so the transaction is aborted. The loss was listed only from that partition.

**Fix.** The restore reads the last ledgers of each topic that has had transactions, and lists from the start of the partition that has a slot's first undecided record. `read_uncommitted` and `dump` still give those records.

**Test:** `test_a_restore_lists_the_records_whose_marker_was_not_archived`.

**A tester of that fix** found that one table which the store would not serve stopped the whole restore, and that 256 tables were read in turn for over a minute.
They are now read 24 at a time, and at most eight deep. Where one is not read, the slot is listed from its oldest partition in the map. **Test:** `a_restore_goes_on_though_the_store_will_not_give_a_ledger`.

**Cost.** A slower restore. With 256 such partitions and 100 ms a request, it took 19 s on a busy machine, where release 0.3 took 8.

## The map keeps the commit

The key still had a hole, since the store had the same bytes whether that transaction committed or aborted. With twelve busy producers and one roll, a restore hid 36 of 666 committed and archived records.

**Fix.** A leader notes each commit of a transaction that had records before its term, and so perhaps in an earlier partition. It repeats those to the controller until the map has them, and the map is in every catalogue.
An heir that would abort a transaction which its coordinator has lost commits it instead if the map has it. That run now hides none, also with a node killed, and shows no aborted record. The script that found the bug passes.

| option | why not |
|---|---|
| roll again, to archive the marker | Not built. Beside busy producers each roll parts other transactions from their markers |
| cut the slot at the first undecided record | It loses committed and archived records |

**Cost.** A message and an entry of the map, at version 5 and only beside a store. The map keeps the latest 8,192 ids, which adds up to 80 kB to it and to each catalogue.

**Test:** `test_a_restore_keeps_the_outcomes_whose_markers_were_not_archived`.

## What is left

A commit that no catalogue has is still lost: one of the last seconds, one whose slot changed its leader or was sealed before the next report, and one that 8,192 later ones have pushed out.
An independent test found [the reverse](a-restore-kept-records-without-their-offsets.md) too.
The restore still lists all such records as possibly lost, and the topic is not read until an operator accepts torn transactions.

All this has since been replaced: [a catalogue is a cut](../catalogues-are-cuts.md).
