# What `salvage --after` must print

Testers found [three bugs](a-replay-delivered-kept-readings.md) in this command in one day, and the last had a remainder. So we wrote down what it owes, and went through every case by reading.

**It owes each confirmed record that the restored cluster does not deliver, once, and none that is aborted. Where it cannot tell, it must name the partition,** since an operator who sees only zeros empties the folders.

The first design answered another question: which offsets of each partition *id* the restored map lacks. That is the same only without transactions, compaction, pages and faults.

## The cases

| the old cluster's record is | before | now |
|---|---|---|
| beyond the restored end, and plain | printed | the same |
| there, and committed by a marker or by its coordinator alone | printed, with a marker in its log's place. `produce` holds 256 MiB, so a marker in a later partition could come too late | printed, with a marker after each run of lines |
| there, and aborted | counted and printed, for `produce` to drop | left out |
| there, and undecided | printed, and `produce` refuses it | the same. Flink may have counted on committing it |
| restored, and its commit is known there | the marker was counted as a lost commit | nothing |
| **restored and hidden, since it committed later** | **never printed,** and not even counted if its partition was restored whole | printed |
| the same, but released or compacted in the old cluster since | nothing | its partition is named |
| **restored, in a partition that the old cluster's compaction has joined to its parent** | **printed,** so its replay doubled it, and overwrote later values | left out |
| lost, and joined to a parent that the restored cluster has since absorbed | nothing, since that id was gone | printed |
| joined, on a holder that died before it put the new file in place | nothing, if that holder was chosen | another holder is read, or it is named |
| in a file that is damaged on one holder | named, though other folders had it | another holder is read |
| in an open partition, and not in the only folder that is given | **0, and no partition named** | named, unless the folders meet every majority |
| in a log that is as long as the sealed one, but a deposed leader's | taken for complete | named, unless the log has the seal or is of its term. This has no test |
| in a partition that the old cluster has moved to a page | nothing | the page's last partition is named |
| in an object that the restored map names and its store lacks | nothing | named. It is not printed, since the object may yet come. Once the partition is given up, it is |

No tester had met the last eight rows. A second reader found the first of them by reading too.

## Which records are hidden

The earlier entry said that the folders cannot tell. They cannot, but the restored store can, by the two things that the restored cluster itself goes by.
The tables of each slot's last restored partition name the transactions that have records and no marker, and the catalogue has the commits that its coordinators have inherited. One that is in the first and not in the second is aborted there.

| option | |
|---|---|
| Count such commits, and print nothing | It would have passed the failing test. The operator would still have had to pick the records out by hand, with `read_uncommitted` |
| Read all of a topic's history for records without markers | It has no bound, and cannot say whether released partitions matter |
| Ask the restored cluster | It is exact even after its coordinators have forgotten. But the command would need addresses and credentials, and a torn topic refuses readers |
| Read the hidden records from the store | It would serve the released ones too, but the restored cluster's compaction drops them. So the folders are needed as well |
| **One table for each range, and then the folders, backwards** | Chosen. The table has the slot offset of each transaction's first record, which ends the search and proves it complete: compaction goes in order, so if that record still names its transaction, all do |

The stream is now read twice to be printed, once for the outcomes. It was before too, unless `--transactions print` was given.

## What compaction has dropped

The table missed one case: a record that the restore lacks, and that the old cluster's compaction has dropped since. Any intact file that reached its seal counted as complete.
We knew that a tombstone could go that way, and listed it as a limit, though the manual promised that such a partition is named. A tester then showed it on real processes, 3 times of 3, with a `delete.retention.ms` of 3 s: nothing was named, the command exited with 0, and the deleted key had its old value after the replay. With the default, 9 of 19 acknowledged records were neither restored nor printed, all of them superseded.

| option | |
|---|---|
| Name each compacted partition of which the restore lacks anything | It also names those whose lost records are all there |
| Name it only if a tombstone can have had its time | Most topics would never be named. But the map keeps neither earlier settings nor what a round has dropped, so that is a guess |
| **Name it unless it has a record at each offset that the restore lacks** | Chosen. A log's offsets have no holes, so the file itself proves it. A placeholder does not count, since it stands where a record was dropped |

So a partition is also named if only superseded or aborted records, or markers, have gone. A hole does not say what it was.
`a_partition_is_named_if_compaction_has_dropped_a_lost_tombstone` fails without the rule, and also if a placeholder counts. The tester's script now has two partitions named, and exit code 1. The key still comes back, since no folder has its tombstone.

## What retention has deleted

We had decided that a partition which the restored cluster has since deleted has lost nothing, since its records would have expired anyway. That was wrong: billing reads records long before they expire, and never got these.
A tester showed a count fall from 10 to 5 with no partition named, under `--retention` and under `retention.bytes`. The partition's end goes with it, so nothing says which of its records were restored.

It is now named, unless the restored cluster still has later records of its hashes from before the restore, which show that it was whole. Once all of those have expired, whole partitions are named too.
A stream that was deleted still counts as having lost nothing. Test: `a_partition_is_named_once_the_restored_clusters_retention_has_deleted_its_end`.

## What retention still hides

A second reader then found four more silent cases. They are open. Only the first has been reproduced.

| case | cause |
|---|---|
| The old cluster's retention has deleted records from after the cut | Only the partitions that the old map still has are looked at. No folder has those records, but the operator is not told that they existed |
| A gap has expired in the restored cluster, and its descendant has not | `has_forgotten` takes a kept descendant as proof that a partition was whole |
| The restored partitions have expired, and the old ones are in a page of their own | `short_pages` has nothing to compare the page's ends with |
| A partition with hidden records has expired, and only one of its children was restored with records (suspected) | A descendant with some of the hashes counts for all |

To name every partition that either side has deleted would be safe, but any stream with a retention would then fail the command, in every restore.
All four come from inferring where the restore ended from partitions that expire. **The fix to try deletes that inference:** have the restore write its ends and gaps once, to an object that no retention touches, and compare the old map's earliest offsets with those.

## What is left

- A coordinator forgets a commit after 16,384 aborts. If the restored one's list is at least half that long and begins after the transaction, nothing says whether it was delivered. Its partition is named, and its restored records are not printed.
- After `--accept-gaps`, a record before a gap may have its marker in the gap. The restored cluster then goes by the slot's list of aborts, which this command does not follow. It took the record for delivered, and now names the gap's partition in any topic that has had transactions, whether or not a record is hidden. `a_gap_that_may_have_had_markers_is_named` shows the naming, and stages no hidden record.
- A record that the old cluster has both written and compacted away since the cut is in no folder. Its partition is named, but not its key.
- A partition that the restored cluster's retention has deleted is named, and its lost records are not printed. To print them, the map would have to keep each restore's ends for good.
- An object is looked for by its size. Damage inside one is left to [the restore's own check](../../docs/object-store.md#restoring), which is why the folders must be kept until that has ended.

## Tests

The simulator had never run this command. [Its scenarios](../../crates/sim/tests/scenarios/lost_records.rs) now do. The main one has five producers commit and abort through reshards, with and without a cut, and then counts each transaction's records in each slot: those that a reader of the restored cluster gets and those that are printed must add up to exactly those that were acknowledged.
`test_the_old_folders_count_an_untold_commit_whose_records_were_archived` was expected to fail, and now also replays the three commits.
