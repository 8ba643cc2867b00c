# A restore kept a transaction's records without its offsets

**Found by** an independent test of [the fix that keeps commits in the map](a-restore-did-not-list-undecided-records.md#the-map-keeps-the-commit). After a restore, 2 of 20 exactly-once jobs wrote their last output again.

**Cause.** Coordinators sent their offsets every 5 s, on their own timers, and a catalogue had the newest map. So it could have a commit whose offsets it lacked.

**Fix.** From version 5, in a cluster that has had transactions, the leader takes the map first, and then asks every shard for its offsets. A shard answers once its own map is as new.
It counts staged offsets as committed if that map has their transaction, since a slot can hear of a commit before the group does.
A slot's leader now reports such a commit at once. Otherwise the fresh offsets would be ahead of it for up to a second, and the job's output would be missing, as it was for 1 job in 20 in three runs of four.

| option | why not |
|---|---|
| leave transactions with offsets out of the map | 16 to 18 of those 20 jobs then lose their output. |
| only add staged offsets to the catalogue | Most jobs stage theirs just before they commit, so the last 5 s have neither |
| wait for every shard, however long | One shard without a majority would keep all new records out of a restore |

**Cost.** Two new messages. Such a cluster sends its offsets to the leader twice as often, and a catalogue takes a round trip longer. While a shard is down, each takes half a period longer.

**Test:** `test_a_restore_keeps_no_transactions_records_without_its_offsets`.

## What is left

A shard that does not answer in half a period has its earlier offsets in the catalogue.
Below version 5 no shard is asked, but the map has no commits either. An archived marker could then be ahead of its offsets, though eight real runs and four simulated ones did not show that.
Offsets can still be ahead of the records that a restore keeps, since those of open partitions are lost. The restore lists them.

An independent test found the opposite tear in one more case. If the metadata leader dies among the commits and the cluster is lost within about 5 s, the new leader's first catalogue has their offsets, but not yet the slots' reports of them. So 5 to 11 jobs of 30 had offsets and no output, in three runs of three.
The restore lists those hidden records. After 11 s nothing is amiss. A new leader could wait for each node's report before its first catalogue, which was not built.

All this has since been replaced: [a catalogue is a cut](../catalogues-are-cuts.md).
