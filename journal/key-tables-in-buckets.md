# Key tables in buckets, sent at a pace

## The problem

A sevenfold ramp in five seconds splits a stream from 16 partitions to 200. With `key_seq`, on six nodes that shared four cores, the reshard wait's p99 was 1.2 to 2.6 s with 4 million keys and 11 s with 40 million.
Without `key_seq` it was 57 ms, and the same nodes had just saved twice the peak on 16 partitions. So the splits were the overload. We aimed for 100 and 250 ms, with no ack over a second.

Reading the code gave four causes.

1. The leader hashed and encoded every row once for each child, and three replicas inserted it, missing the cache twice.
2. A child's index was rebuilt whole each time that it grew by two fifths, and the child took snapshots of what it had just been sent.
3. Each transfer had rests of its own, but up to 128 ran at once.
4. The first piece went to every replica before any of them led. It was dropped, and sent to all of them again. For a table of one or two pieces that was most of the bytes.

## Options

| option | |
|---|---|
| Children stay on their parent's nodes, and share its table in memory | The only design whose cost does not grow with the keys. But a child's log would no longer be whole. A restart, a forced seal, a salvage and a restore from a cut would each need the parent's file, which retention and repair remove on their own. Rolls, repairs and most merges must copy anyway. Not built |
| The same, with the copy made after the child has opened | It needs all of that for the time in between, and copies as much |
| Splitting several ways at once | It would halve the rounds when the controller is behind. But the manual says that a split has two children, and the Kinesis gateway reasons from that about shards that are gone. With a pace, fewer rounds end the splits sooner, and shorten no wait. Not built |
| Sending the index too | Its hash is the node's secret, since producers choose their keys. Indexing a bucket that is in the cache was 1.4% of a split's profile |
| Rows sorted by their stream's hash, with no index | The same: keys that collide there are easy to make |
| **Buckets of 64 KiB, which travel as memory holds them** | Chosen. Every log stays whole, so nothing about losses changed |
| **One pace for each node, oldest reshard first** | Chosen |
| A limit on how many transfers a node runs | It clocks itself, but with syncs of 100 ms a node would send 1 MB a second |
| The smallest table first | Children would split again while their parents' neighbours still carried twelve times their share |

**So a split's total cost still grows with its keys.** What no longer does is the work of one turn, and the share of a loop that splits take.

## The buckets

A table is a list of buckets, each with a range of its stream's hashes, its rows end to end, and its own index. One that is full is split at its median. A child takes a parent's bucket as it is, unless it has rows there already, as after a change of leader.

- **A bucket is narrow or wide as a whole.** Before, each row was, and one that widened left a forwarding copy. That is gone. The price is that one van with 64-bit numbers widens its 1,500 neighbours, by 7 bytes each.
- **A bucket that is split or widened gets a new serial,** and all its rows count as changed. A stream that was about to send the old one skips it.
- **Replicas' sealed files must be equal,** and have the rows bucket by bucket. So the cuts follow from the log alone, and snapshots keep them, even between empty buckets. An older release's entries split nothing, so its partitions seal as they did.
- Each split leaves two part buckets, and a stream splits at other hashes every day. So a child joins small neighbours as it opens.

By themselves, on 1.6 million keys that went from 16 partitions to 64 with hardly any writes. These are CPU-seconds of six nodes, one run each on a very busy machine, and include what 48 splits cost without keys.

| | loops | other threads | all | the splits took |
|---|---|---|---|---|
| before | 4.3 | 3.5 | 7.8 | 4.0 s |
| buckets, and no snapshot of what is inherited | 1.9 | 2.5 | 4.4 | 2.9 s |

**A wrong guess:** that rows were nearly all of the cost. What is left is mostly bytes, which are copied about ten times between the parent's memory and the child's file, and once more into the parent's sealed file.

## The pace

We tried fixed rates on a 32-core virtual machine, four clusters side by side. The nodes' cores were full in every run, with `key_seq` or without. Each figure is one run's reshard wait p99, in ms.

| MiB a second for each node | 4 million keys | 40 million | partitions of those, 22 s after the ramp began |
|---|---|---|---|
| no `key_seq` | 45, 46, 70, 82, 104 | | |
| 8 | 137, 144, 159 | 176, 446 | about 50 |
| 16 | 127, 191, 223, 287, 344, 485 | 295, 446, 946, 2,195 | 76 to 127 |
| 32 | 134, 232, 264 | 721, 4,162 | 103 to 163 |
| 64 | 218, 326 | 4,145 | 157 |
| no limit | 231 | 10,486 | 216 |

So buckets alone did not mend the large case, and the pace does most of that. Pieces of 128 KiB were no better than those of 256 or 512, so they stay at 512.

**One round collapsed.** The host withheld 23 CPU-seconds from it. At 32 MiB a second, 4 million keys then waited 8.6 to 11.9 s, and 40 million 27 to 30 s, while the run without `key_seq` had 118 ms. It is not traced.
We suspect pieces that were sent again after 200 ms, to every replica and outside the pace. Those now count, and a piece that nobody waits for gets 800 ms.

The rate is now 64 MiB a second times the loop's spare time, and at least an eighth of that. An idle node repairs quickly, and a full one splits slowly. That costs little, since a split adds no capacity to a full loop.

| with that rule, two or three clusters side by side | reshard wait p99, ms | longest ack from the ramp on, s |
|---|---|---|
| no `key_seq` | 54 | 0.13 |
| 4 million keys | 135, 199, 260, **2,802, 3,031** | 0.3, 0.4, 0.6, **5.6, 5.4** |
| 40 million | 148, 176, 181, **3,932, 10,093** | 0.4, 0.5, 0.6, **5.9, 15.9** |

**Both aims are missed:** 4 million keys in every run, and 40 million in two of five. All four bad runs were of the machine's first round, as the earlier collapse was, and its 40 million had already waited seconds in the fill, before any split.
So we suspect the first touch of a new virtual machine's memory, but have not shown it. That round had no run without `key_seq`. In the good runs with 40 million keys the stream had only 71 to 84 of its 200 partitions 22 s after the ramp began.

A piece does not wait if writes are stopped or slowed for it, or if more has changed than is left of the table.

An empty piece asks who leads a child. Asking every 50 ms flooded a child whose answers were held up. Asking three times in all began a merge on slow disks later, and a scenario's write then waited 5.2 s, where 5 are allowed. So the coordinator asks often until the child has said that it has a leader, and then once more.

In the simulator, with a cost for each byte, one write in ten waits 9.5 ms while 32 partitions split, and 19 to 31 ms without the pace.

## The steady cost

In a profile of 120,000 numbered records a second on 100 partitions, the table took 7 to 8% of a node's time. In another, two thirds of its time was spent at the prefetches themselves, so it is the walks of the page tables for two random places, on each replica.
A bucket adds a third place, its own fields, which took about a tenth of the table's time. Those are now prefetched too, which we have not timed. The leader's own entries in flight share the table's hash, where each had hashed every key again.

One place for each key would need rows of a fixed size, or buckets of one page, whose list would then be the miss. Neither was built.

## What is left

- A snapshot is still copied on the loop: 36 MB for a partition of 1.3 million keys.
- A parent notes 16 bytes for each reading from the start of its reshard, also while it waits for the pace. That counts as its table's memory.
- Both known issues of reshards stay, and their tests still fail. In one a single piece takes a starved node most of a second. In the other writes outrun the pieces, which no pace or bucket changes.
