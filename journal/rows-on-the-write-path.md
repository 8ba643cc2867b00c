# Rows on the write path

## The problem

A node compressed each relayed record for a bundle, unpacked it, compressed it for a block, and unpacked it for followers' key tables and for narrow readers, who then got plain bytes.
With plain JSON readings, a saved byte took 4.1 to 4.4 bytes on links and 0.84 across zones. On real machines the links filled first.

[The codec](../docs/internals/value-format.md) cuts a value into a shape and a row. This entry is about who does that, and what a node must know of a row. Only the choice of compression was measured both ways. The other options were reasoned from the code.

## Who packs

| option | |
|---|---|
| The entry node, as it sorts batches | It serves any client, but costs its loop about 180 ns a record, or one more hand-over to a worker in each interval. The client's link stays plain, and native producers would need a second path later |
| The library, when a record is submitted | Its buffer would hold more records, and a retry would not be cut again. But every waiting record would need its shape, and joining or parting a slot's batches would merge tables |
| **The library, as it builds a frame** | One function serves pools and slot writers. The Kafka, Kinesis and HTTP gateways use those, on their own threads, so no loop packs for anybody. A retry is cut again |

The plan had been the first and then the second. The third gives both in one step. A client that speaks the wire itself can still send plain values, which are compressed as before.

## What a node must know of a row

| it needs | options | chosen |
|---|---|---|
| that a value is a row | The record's flags are full. A second byte, or a padded length, costs 2% of a stored reading | The flag of a null value, on a value that is not empty. It is free, and frames with rows keep the old grammar. An older release stored such records if asked, so only the new codecs read them so |
| the plain size, for limits and quotas | A bound from the shape overcounts. A size that the entry node checks needs a walk of every row. One that nobody checks lets 15 bytes count as 15 and print 30 KB | Each row states its size in about one byte, and the value is *defined* as what it prints, cut or filled to that size. Nothing is left to check |
| the digest of a numbered reading | Every replica could print the row, at 200 ns on its loop | The producer sends it, and the block keeps it: 4 bytes, only with a `key_seq`. A producer that lies can only have a resend of its stream misjudged |
| an idempotent Kafka batch's fingerprint | At first the leader printed the batch | The gateway sends 24 bytes with it. Only a batch that may be a retry is ever printed |
| the check of a receipt | The same could be done | The leader prints the row. Only Kinesis's records have receipts, and their JSON and base64 cost far more |

A frame's "unpacked size" is still that with plain values, so sizes, retention and readers' credit did not change. Queues and entries go by the same weight, so no bound on memory had to be tuned again.

## Tables

A fleet's batch has one record, so a table in each batch would be as large as the value. One table for a client's frame is cheap, but the entry node deals that frame's batches to many partitions.

| option | |
|---|---|
| Each batch names its frame's table | No record is touched. But a partition's writes would carry every client's unused shapes |
| **Each partition's writes have one table, and the entry node changes each row's place as it copies the batch** | A table has at most 128 shapes, so a place is one byte and is changed where it lies. The same walk checks places and adds up plain sizes |

A bundle spells each shape once, and lists each partition's table by numbers. The block's tables are merged in the packing task, off the loop. A shape that takes more than its rows save is left out there, and its values are printed.
A batch says whether it has rows. Without that bit, a client could have sent a row with no table, and had it printed with another client's shape.

`Record` became an alias of a struct that is generic in its value. So the compiler found every place on the leader that read a value, and users' code is unchanged.

## Compressing rows again

The guess was that rows would not shrink by an eighth, so that the old sampling would turn itself off. They shrank by about a sixth, probably for their hexadecimal keys and the high bytes of their numbers, and zstd stayed in the profile.

These are a twentieth of `real-peak` with `values = "json"`: three nodes, 12 partitions and 150,000 records a second. Each is one run, on four cores of a machine whose load was above 100. The bytes can be trusted, and the times only roughly.
All but the first have [parcels of rows](parcels.md), and are one build with switches.

| | links | across zones | records a server CPU-second | generator's CPU, s |
|---|---|---|---|---|
| before rows | 4.41 | 0.839 | 107,000 | 6.3 |
| rows, with zstd on blocks and bundles (528e308f) | 1.84 | 0.647 | 104,000, and it fell behind | 7.3 |
| with zstd on blocks only | 1.90 | 0.683 | 114,000 | 7.7 |
| **with no zstd** | 2.04 | 0.771 | 133,000 | 7.2 |

The write path alone, while nodes still printed for readers, changed only the zones: in a tenth of `real-peak`, from 0.838 to 0.644, with links at 4.05 and 4.15, and 125,000 records a CPU-second both ways.

So there is a real trade-off. By the prices in [sizing](../docs/sizing.md), zstd would save about $1,500 a month across zones. But it costs a fifth of the nodes' time, and a follower's share of that is spent cutting parcels, when processor time is what keeps the day off twelve machines.
From 5bf6c68f a frame is kept compressed only if that saves an eighth of its size *with plain values*. That is the old rule for plain frames, and readings' rows fail it, so they are tried once in 64. Rows that repeat each other still pass.
The cutter's trial goes by the same rule, so values that zstd packs better than bare rows stay plain. That build was not timed: it should match the last row.

## What is left

- **Twice the records for a CPU-second was missed.** The gain is about a quarter. In a profile before rows, the stencil codec had 7% of all samples, the generator's included, and the rest was flat: copies, the kernel, and each one-record batch's head. Lighter batches were not begun.
- Halving hexadecimal keys would give back about half of what zstd found, at no cost to a codec. Keys could then no longer be borrowed from a block.
- Compaction and the mending of a damaged block write plain values, compressed with zstd.
- Values with a binary prefix have no shape. They suited the stencil codec, whose encoder is gone, and now take zstd's time.
