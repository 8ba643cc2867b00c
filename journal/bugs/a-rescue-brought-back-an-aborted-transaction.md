# A rescue brought back an aborted transaction's records

**Found by** an independent test of `force-seal`. A backup had a transaction open, which committed later. The cluster went back to the backup and aborted it. After a rescue from a later generation, readers got 4 of its 4 records in that topic, and 0 of 1 in another.

**Cause.** Compaction makes a committed transaction's records plain, and the rescue copied them so.

**Fix.** A rescue first reads the key tables of the later partitions that ended at a loss. Their ledgers say which transactions were open there and where each began, and their rows say where each producer's last five batches are. Those records name their transaction again in the draft, so readers go by how it ends now. Nothing that the surviving history has compacted is touched.

**Cost.** A rescue in a topic with transactions first fetches those tables. No format has changed.

**Test.** `a_rescue_gives_readers_no_transaction_that_committed_only_in_the_lost_history` rescues from orphans. The script that found it, which rescues from an object, passes too.

| other option | why not |
|---|---|
| end the rescue at the first undecided record | It loses every later record of every slot, even if the transaction goes on to commit |
| go by the later generation's own table | An absorber has the table of its last member, from after the commit |
| make no record plain whose marker is in a later partition | Its marker would have to stay for ever, and a loss of that would hide a committed record |

## What is left

A record does not name its producer. If another Kafka producer wrote between the transaction's first record and its last, in the same slot, only its last five batches are known to be its own: `known_issue_a_busy_producers_batch_among_a_transactions_is_taken_for_its_own`. The orphan or the later object still has them, for `tidelog dump`.

## Records that may be another's

That guess is now marked as one. A transaction's first record is known exactly, and so are all of them if no other producer has written in the slot since it began. The rest are only probably its own.

| option for those | |
|---|---|
| leave them plain | Readers get aborted records |
| take them out of the draft | They are lost to readers even if the transaction goes on to commit, which the rescue cannot know |
| **let them name the transaction, and copy them to the `set-aside` file** | Chosen. `status` tells of that file. Its lines name the transaction too, so `produce` stores one only once an operator has said that it is another's |

The file is written before the draft is offered, so it is there even if the operator then puts the earlier file back.
**Test:** `a_rescue_sets_aside_the_records_that_may_be_another_producers_than_an_open_transactions`.

## Three ways that still delivered an aborted record

These were found by trying to prove that the guess was harmless.

| when | fix | test |
|---|---|---|
| Two transactions were open, and a record may be of either. It named the first, which may commit while the second aborts | It is left out of the draft, and only set aside | `a_record_that_may_be_of_either_of_two_transactions_is_only_set_aside` |
| A parent's table stood in for a lost one. The table of an ordinary seal has no producers' rows, so only the transaction's first record was found | All that follows the first is in doubt | `a_table_without_rows_leaves_all_after_a_transactions_first_record_in_doubt` |
| No table between the partition and the loss was left, as after most restores | The later generation's own table stands in. [That was not enough](#the-fallback-was-not-enough) | `a_rescue_goes_by_the_later_generations_own_table_if_it_has_no_other` |

The lines that are left out wait in memory until the draft is whole. They are at most the records of transactions that were open together.

## The fallback was not enough

Its first scenario passed without it too. That put copied folders back, which is a move, and the partition that the move sealed had a readable table.
With no table left, readers got an aborted record, with the fallback or without. The test showed the first of two causes.

1. The fallback waited for a table that *could not be read*. A partition that has been given up has a blank table, which its holders make afresh. That reads well, and names no transaction. A first fix looked for a table of no bytes, and changed nothing. Nor did it start if the next partition was still open, or was itself the heir of the loss.
2. A partition that has absorbed its child has that one's table, from after the commit. This was the suspect, but the test's partition had absorbed nothing.

So the rule is turned round. A rescue now needs, for each hash, a table that *vouches*: that of a later partition from before the next loss, which has been neither given up nor rescued.
Without one it takes the file's own table, if the file ends no later than the partition. Otherwise it refuses that file, and the node's log says why.

| for a file that has absorbed later partitions | |
|---|---|
| set all its Kafka records aside, and keep the native ones | The lines wait in memory, which is then the whole partition, and none can name its transaction |
| go by the commit markers in the absorbed part | They say that a transaction ended, and not which records were its own. They also expire |
| **refuse it** | Chosen. The orphan stays for `tidelog dump`, and the operator can still put the earlier file back |

The fallback stays, since it is exact wherever nothing was absorbed, and it lets an earlier generation be rescued as before.
**Test:** `a_rescue_refuses_a_later_generation_if_no_table_says_which_transactions_were_open`.

## What stays

Write `T` for a batch of the open transaction, and `a` for another producer's. `TTaTTTTTaaaaa` and `TaTTTTTTaaaaa` leave the same tables, as `two_orders_of_the_same_batches_leave_the_same_tables` checks.
Once the lost history has committed and compacted them, they can leave the same file too. So no rescue can say whose the second record is.
An absorber has only its last member's table. If no other is left, a transaction that ended inside it leaves the same file as a plain producer would, which is why that file is refused.
