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

Kafka's limit is for each partition, so a quiet one keeps its records however busy the others are. Here the slots share partitions, which go whole and in the order of their seals. With the limit on the topic as a whole, five rolls of one slot deleted all 1,000 records of the other.

**Fix.** A file goes by size only if every slot that has records in it has its own limit in later files, or has had those records deleted on request. The old rule for the whole topic must hold too, so nothing goes that stayed before.
One quiet slot can now keep a topic above its limit. `status` names the topic and the slot at twice the limit.

| option | outcome |
|---|---|
| That rule, and refuse the limit on a topic of several slots unless it has a `retention.ms` | It bounds the disks, and was built (eb14dce0). But it broke programs that set only `retention.bytes`, as the manual had allowed and as Kafka's users do |
| Imply Kafka's default of seven days | The topic shows `retention.ms=-1`, and a broker that is set so keeps those records |
| Refuse the limit on every topic of several slots | Even slots, which are the usual case, would lose a limit that works |
| A partition for each slot, and expiry along each lineage | Exact for a new topic. But a shared ancestor that a quiet slot keeps would hold back all its children, and so would any page of the map |
| Raise the busy slots' starts, and rewrite the files by rounds of compaction | The whole cure, and [not built](#what-is-left). My first guess was that rounds already drop trimmed records. They do not: `DeleteRecords` only hides them until the file goes |
| **That rule, with a warning** | Chosen. Keeping too much is the lesser fault, and a disk that fills loses nothing |

**A slot's size** comes from reading the file once, a page at a time, and compressing each slot's keys, values and headers by themselves. Counts of records would overstate a slot of small records, and a share of the file by plain bytes would overstate one that compresses well. Either would delete what Kafka keeps.
A node reads one file at a time, and holders begin with different ones. A file of one slot is not read. A release by age waits for the sizes, since objects are not measured.

The map keeps which slots a file has, and at most 64 sizes for it: with more slots, each size is the smallest of a run. A file or page that has none counts as having an empty record of every slot.

## What is left

A quiet slot keeps its file, and every later one, until `retention.ms` or for ever. Rewriting those without the busy slots' records needs three things:

- A native reader that is already inside a rewritten file must be told that it has missed records. Today it learns that only from the lineage, or when a whole partition has gone.
- The emptied partitions behind the one that is kept must leave the map. Only a run of plain rolls can be absorbed, Kinesis's shards cannot, and pages take only the oldest.
- Pages never change, so such a topic could have none, as a compacted one has none.
