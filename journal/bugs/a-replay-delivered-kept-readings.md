# A replay delivered readings that had only been kept, and a count missed a commit

**Found by** an independent test of `salvage --after`, on real processes.

## Kept readings

A van's stale reading was kept after the cut, and no reader got it. `salvage --after` printed it like any other line, and the replay stored it. In a compacted topic it became its key's latest value.
Set-aside files and `dump` had the same fault, since one function writes all their lines, and it did not know that a block can hold what is no part of the log.

Such a line now has `"kept": true`.

| what `produce` could do with it | |
|---|---|
| Nothing is printed | The folders are then emptied, and a stray's ack has said that its bytes are safe |
| Pass over it, as it does an aborted record | The same, one step later |
| Refuse it | Every resend of a van is kept as a copy, so every real rescue would fail on thousands of lines that lack nothing |
| Send it as a plain numbered reading, to be judged again | It is delivered if its key has expired, or the line that passed it is in another file |
| **Compare it with the log, and refuse it only if that lacks it** | A copy is answered as saved. A stray is named, and the operator chooses, as with `stream strays` |

It waits for its key's other lines, since it may be a copy of one. Test: `a_rescue_delivers_no_reading_that_was_only_kept`.

## The commit

A transaction's records were in the cut, and its commit was not. The restored cluster rightly hides them. But the count said 0 and 0, so an operator would have emptied the only folders that prove the commit.
Commits now have a column, and need `--transactions` as records do. The count can be too high: the cut may have had the decision, and lacked only the marker.
For the same reason the earlier records are not printed. The folders cannot tell whether the restored cluster shows them, and a replay would double those that it does. [The restored store can tell](salvage-after-from-first-principles.md), so they are now printed, and the count is exact.

## A commit that had no marker yet

A commit is confirmed once its coordinator has saved it. If the region died before the markers were written, the replay refused the records as undecided, like those of an open transaction: in two of a tester's four runs.
The same folders have the coordinators' logs. `salvage --after` now asks them by the rule that a salvage before a restore uses, and counts and prints a marker for each committed transaction that a partition's log leaves open.
That still missed one whose records were all in sealed partitions that the restore had whole, until [the whole command was worked out anew](salvage-after-from-first-principles.md). Test: `test_the_old_folders_give_back_a_commit_that_its_slot_had_not_heard_of`.

## Compacted transactions

A later test found that `--transactions skip` printed a job's records from a compacted topic, and their replay took a key's total from 8 back to 5. Compaction makes a committed record a plain one, so that its marker can go.
To skip all records of a compacted partition would lose any that were always plain. So if the topic has had transactions, those now count as a transaction's, and `skip` is refused.
Test: `test_no_transaction_is_taken_for_plain_records_once_it_is_compacted`.
