# Archiving without holding up writes

## The problem

The first [ten-minute day](../following-the-load.md#the-ten-minute-day) missed two wait limits. Its worst seconds came in the evening, with no node coming or going.
There were two guesses: bursts of uploads to a store on the nodes' own disk, and clients that did not move gracefully from a node that left.

To get the same load on the disk from eight cores, we ran nine nodes with records of 1 KB at 45,000 a second, in 186 partitions, and then let the rate fall.
Beside each second's p99 we kept `/proc/diskstats`. That showed two bursts, one after the other:

| when | the disk | worst p99 of a second |
|---|---|---|
| the first merges seal a hundred partitions, and all are uploaded at once | 730 MB/s read, and 810 written | 128 ms |
| their holders let them go, and delete three copies of each | **4 GB/s trimmed**, and a write takes 4 ms instead of 0.1 | 118 ms |

The second was in neither guess. The file system is mounted with `discard`, as many cloud images are, so deleting a file trims it there and then. Retention does the same without a store.

## What we tried

One run of each, on a machine with noisy neighbours.

| | evening's delivery p99 | reshard wait p99 |
|---|---|---|
| as it was | 77 ms | 67 ms |
| uploads spread out, and a folder's synced a MiB at a time | 62 | 64 |
| the same, with the store in memory | 56 | 57 |
| **the same, with the store on the disk, and large files freed in steps** | **42** | **38** |

So moving the store, which was the plan, would not have been enough. With nodes coming and going, at 34,000 records a second, the evening went from 56 ms to 23 and the
reshard wait from 57 to 24. The worst second of any drain went from 133 ms to 28. So nothing about moving clients had to change.
At full size the evening went from 219 ms to 55, which [still misses](../following-the-load.md#the-ten-minute-day).

## Spreading uploads

| option | |
|---|---|
| A rate for each node, as repairs have | Any rate that is gentle at night falls behind a node that takes 300 MB a second. Not built. |
| A rate that follows the backlog | It needs a floor, a time constant, and an exception for drains. Not built. |
| **Each partition's upload begins some share of 15 s after its seal** | It has no state, cannot fall behind, and bounds what a drain waits for. The share comes from the partition's id. |

This is a new delay, and nothing that existed could give it: the limit on a node's queue bounds how much waits, and not how fast it goes. A small partition waits a second
for each megabyte at most. The price is that a restore may lose up to 15 s more, and a drain take that much longer. Draining a node took 10 s with its 1.1 GB archived,
and 16 and 20 s with 1.2 and 2.3 GB still in open partitions.

## Freeing files in steps

The controller could have spread releases as it does uploads. But a drain releases all of a node's history at once, and retention and deleted streams have the same trouble.
So it is done [beneath them all](../../crates/storage/src/disk/trash.rs), as RocksDB does it. A large file is renamed, which is all that storage can see of a removal. A thread then cuts
4 MiB off it at a time, and rests fifteen times as long as each cut took. So there is no rate to set, and a file system that frees cheaply loses nothing. It stops resting if room is short.

The benchmark also deleted the folder of each node that it stopped. A machine that is given back trims nobody else's disk, so those folders now stay until the end.

## What it costs in processor time

A record costs about 2 µs to archive: it is read, sorted into a large chunk, written, read back and checked. Half of that is the kernel's copying. On three nodes at 100,000 records
a second, the threads that do it took 16 processor-seconds in the 32 s in which most of a run's 10 million records went up. Two alternating pairs of runs could not confirm a total, since the machine's speed
changed by a quarter between them: 183 and 225 processor-seconds without a store, and 257 and 220 with one. Scaled by each run's own peak, in which nothing is uploaded, the store added 14%.

In the ten-minute day at full size, those threads took 167 of the nodes' 2,566 processor-seconds, which is 7% on top of the rest.

Then we played a third of `day.toml` on eight cores, so that each node had its real load: three nodes, and a third of the rate, keys, clients, readers and partitions. Runs without a store and with one alternated.

| | records a CPU-second, without and with | the store adds | reshard wait p99, ms | stolen by the host, s |
|---|---|---|---|---|
| written twice | 38,700 and 36,300 | 7% | 38 and 38 | 39 and 37 |
| | 40,900 and 38,200 | 7% | 34 and 34 | 10 and 14 |
| shared files | 33,800 and 31,100 | 8% | 60 and 45 | 76 and 43 |
| | 38,600 and 33,700 | 15% | 36 and 45 | 38 and 78 |
| | 34,100 and 28,400 | 20% | 36 and 63 | 88 and 168 |
| | 31,400 and 29,600 | 6% | 55 and 43 | 108 and 115 |
| shared files, and a batch interval of up to 24 ms, with which more entries are shared | 39,900 and 35,200 | 13% | 43 and 44 | 14 and 18 |
| | 40,000 and 38,900 | 3% | 56 and 44 | 85 and 45 |
| | 38,000 and 31,900 | 19% | 43 and 52 | 39 and 119 |

Both the cost and the waits follow the stolen time, with a store or without. The pairs that lost the same to the host give 6, 7, 7 and 13%. The last is probably because an upload reads shared entries one by one. In a profile of the peak and the evening with shared files,
when nearly everything is uploaded, the archiving threads had 10% of the nodes' time.
