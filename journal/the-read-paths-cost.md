# What readers cost a node

## The problem

The real peak has three reads for each write, and the aim was to halve what they cost the nodes. **That is missed.** Most of the cost is sends, and a push needs one.

## The profile and the roofline

Three nodes had the real peak's partitions and readers for each, with files in memory. This is one profile of `f153ae9a`, on four cores of a machine so busy that the run fell behind. Only the shares mean anything.

| share of the nodes' time | % | the least that it could be |
|---|--:|---|
| writer threads, nearly all in the kernel | 17.5 | one send for each subscription and pool in an interval, which is what it is |
| the loop's feeds, credit and outboxes | 5 | its largest symbol is the first look at a reader's connection, which has gone cold |
| walking frames to find slices | 1 | each replica must pass over the records once, unless blocks store an index |

At the real peak, about 2,700 subscriptions and 500 pools get a send in each interval. At 9 µs each and 24 ms, that is 1.2 cores, or 0.4 µs a record. Copying three rows of 68 bytes twice is under 0.05 µs.
So with feeds and slicing free, a read would still cost three quarters of what it does. The lever is the number of sends, which is [the interval](overlapping-intervals.md) and the entries that come late.

## Readers that are a little behind

When the whole real peak fell behind, encoding pages took 0.16 of the nodes' 12.4 cores. Hashing long inputs took 0.14, some of that to find blocks' shared runs.
A narrow reader that had missed one push was served record by record: its blocks were hashed, decoded, sorted and encoded again, mostly on the loop. So overload made reads dearer.

While the blocks are in memory, such a reader now gets slices of rows, as one that has kept up does. Only a block of uncompressed rows begins such a parcel. Readers of compressed frames still share one unpacking, and plain values can still be compressed for another zone.
By that profile it can save 2% of the nodes' time in overload, and nothing otherwise. It has not been timed by itself.

## Not built

| | why |
|---|---|
| hashing only the keys that a binary search looks at | a short key's hash is a small part of a walk that has 1% in all |
| an index of slices in each block | it changes a stored format, and adds bytes to every link, for that 1% |
| prefetching readers' connections | [it was within the noise](steps-that-end-on-arrival.md#what-gained-nothing) |
| one connection for a process's members | it helps only where consumers share a process |
