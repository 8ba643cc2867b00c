# `retention.bytes` deleted what Kafka keeps

**Found by** replaying a fault that users of another broker have reported.

**How it showed.** A producer's zstd batches filled a third of the limit. Kafka 4.4 kept all 120,000 records, and tidelog deleted 50 to 63% of them.

**Cause.** The config became the stream's limit, which counts records before compression.

**Fix.** A limit that is set through Kafka counts stored bytes. A holder reads each sealed file's footer once, and reports the size of its chunks, which [the map keeps](../../crates/control/src/map/sizes.rs) with the file's digest. Native flags are unchanged.

| where the size could come from | outcome |
|---|---|
| A new field of the ending | Endings are compared between logs, files, objects and the map, and a replica that began from an old snapshot would work out another. Old partitions and released ones would still have none |
| The ratio in the leader's last report | A new controller has no report, and compaction changes the ratio |
| The producer's own batch sizes | They are what Kafka counts, but native records have none, and nothing keeps them |
| The file's size | It has the key table, which can be far larger than the records |
| **The chunks of the sealed file, from a holder** | Chosen. One path serves new files, old ones and each generation of compaction |

Retention deletes a partition only if those after it fill the limit, so a size that is too small only keeps more. That settles what is not known:

| what | counts for |
|---|---|
| an open partition, or a sealed one that no holder has measured yet | nothing |
| a page of the map from before this | nothing. It goes once later partitions fill the limit |
| a partition that was released before its topic had the limit | its object, less the footer, and never more than before compression. That includes its tables, so it is the one size that can be too large |

Partitions still roll by their size before compression, so they are no larger than before, and the limit is passed by little.

**Cost.** One read of a footer on each holder, and a share of one entry of the map, for each seal of such a topic. A limit from before the upgrade cannot be told from a native one, and keeps its meaning until it is set again.

**Tests.** `test_retention_bytes.py`, and `by_stored_size` for sizes that come late.

## A busy slot pushes out a quiet one

Kafka's limit is for each partition, so a quiet one keeps its records however busy the others are. Here the slots share partitions, which go whole and in the order of their seals.

| option | why not |
|---|---|
| Delete a partition only once every slot that has records in it has its limit in later ones | One slot that has gone quiet keeps everything, and the disks fill |
| Rewrite old partitions without the busy slots' records | That is compaction with a new rule, and a floor for each slot in it. Not built |
