# Later aborts hid a committed record whose marker was given up

**Found by** an independent test of forced seals. The record was read after the loss had been accepted, and no longer after 128 other transactions had aborted.

**Cause.** While the slot's list of aborts reached back to the record, that said that it was committed. Afterwards readers looked for its marker, and took it for aborted since there was a gap.

**Fix.** From version 5 the ledger keeps its list as it was at the gap, and tells readers from where that is whole. To hide such records from the start would have been steady too, and would have lost them.

**Test:** `the_aborts_from_before_a_gap_outlast_any_number_of_later_ones`, `a_record_whose_marker_was_in_a_gap_is_committed_if_the_gaps_aborts_are_listed`.

## A second gap

**Found by** a reading of the code. The second gap's list replaced the first one's, and a forced seal or a restore made it void. Either hid the record again.

**Fix.** Each gap has its own list, which speaks for the records from its start up to that gap. A transaction that was open then may lose its marker to a later gap, so its abort is added when it comes.
After a later loss, which may have taken such an abort, the list speaks only for the records before the first of those transactions.

**Test:** `the_aborts_from_before_a_gap_outlast_a_second_gap_and_a_loss`.

**Cost.** Up to 128 more aborts in a slot's ledger for each gap, and its open transactions.

**What is left.** A slot keeps eight such lists, since every piece of a state transfer has whole ledgers: `known_issue_the_aborts_from_before_a_gap_outlast_eight_more_gaps`. To keep more, those must first be sent in parts. Readers of release 0.3 do as they did.

## The ninth gap

The map now notes where each hash's last eight gaps begin, and `force-seal` refuses a ninth with the offset of the oldest, unless the operator insists. It counts from cluster version 6, since older maps have only the latest.
It can count too many, since a slot that has had no record between two gaps keeps one list for both. That only makes it ask early.
**Test:** `a_slots_ninth_gap_is_refused_with_what_it_would_hide_unless_the_operator_insists`.

## What stays

Take a record, a marker in the partition that is given up, and then 128 aborts. Whether that marker was a commit or an abort, the slot has the same records and the same list, and the coordinator has long forgotten the transaction.
So this is now listed as a limit. Every gap stops the topic's readers until an operator has accepted torn transactions.

| weighed for the ninth gap, and not built | why not |
|---|---|
| never drop a list | A topic's slots list 16,384 aborts between them, about 200 KB for each gap, in every piece of every state transfer. A store that has lost a thousand objects could then never reshard |
| keep only the aborts whose markers lie in the gap | Mostly far fewer, but still up to 127 for each gap |
| keep the oldest eight, and hide what the ninth takes from the start | Nothing readable would be hidden later, but every gap after the eighth would hide recent records to spare expired ones |

A restore with `--accept-gaps`, and a forced seal of a reshard whose parent is cut short, also make a gap. Neither is refused at the ninth, since writes wait for them.
