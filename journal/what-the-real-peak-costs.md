# What the real peak costs

## The problem

`real-peak.toml` asks one 32-core machine for 3 million readings a second at a delivery p99 of 50 ms, with twelve nodes and the generator on it. After [worker threads](sharing-a-turn.md) it saved 2.6 million, with waits of seconds.

**It is still missed, by half.** The changes below took 4 to 8% off the nodes. The highest rate that held 50 ms is **1.5 million a second, in one run,** the only whole one whose host left it alone.
Short runs at that rate gave 49 to 58 ms when they were undisturbed, so it is the edge. All runs are on 32-core Zen 3 virtual machines, with LTO, on their disks. No record was wrong.

## The profile

These are cores at 1.65 million a second: the mean of three alternating runs of `perf record -e cpu-clock`. The workload was cut to 3 s of warm-up and 4 s of peak, with 8 splits.

| | 96e490c5 | after | of which the kernel |
|---|---|---|---|
| the nodes' loops | 7.4 | 6.7 | 1.6 |
| their workers | 2.9 | 2.7 | 0.5 |
| their writer threads | 1.8 | 1.7 | 1.5 |
| their disk threads | 0.7 | 0.7 | 0.4 |
| producers | 5.7 | 5.2 | 1.2 |
| readers | 4.6 | 4.1 | 1.1 |
| delivery p50, ms | 43 / 46 / 47 | 40 / 41 / 41 | |
| p99 | 97 / 103 / 87 | 83 / 74 / 86 | |

The largest parts that are left are the kernel, with 6.3 cores, the stencil codec with 1.4 and copies with 1.3. Drafting entries has 0.45, and no other function of ours has over 0.35.
Where we looked at instructions, the hot ones were mostly first touches of memory. Each core has 512 KiB of cache of its own, and a node handles about 1 MB of new records in each interval.

## The roofline

| million saved a second | nodes' cores | generator's | in all | delivery p99, ms |
|---|---|---|---|---|
| 1.29 | 11.2 | 8.5 | 19.7 | 42 |
| 1.50 | 11.9 | 9.0 | 20.9 | 47 |
| 2.70, of 3 offered, in a short run | 16.5 | 10.3 | 26.8 | 1,909 |

These are single undisturbed runs. A line through them says that about **13 cores go on the counts, whatever the rate:** 2,500 clients and 720 replicas, each served in every interval. A record then adds 5 to 5.6 µs.
That flatters the slope, since the interval grows with the load. The generator's 6 µs a record at 1.5 million is likewise mostly its pages and sends.

So 3 million needs at least 28 cores. The machine gives about 27 when it is flooded, and holds 50 ms only up to about 21: all nodes take each step together, and then the readers do, so cores idle between bursts and are short within them.
To fit, records would have to cost half as much, or the counts would. The longer interval that would cut the second is itself most of the 50 ms.

## Before and after

They ran in turn, with seeds 2, 3 and 4. The host withheld 41, 37 and 18 CPU-seconds from the old build's rounds, and 131, 57 and 0.2 from the new one's. So these waits say more about the host than about the builds.

| | 96e490c5 | 9a4d533e |
|---|---|---|
| the whole file at 1.5 million: nodes' cores | 13.2 / 12.5 / 12.5 | 12.6 / 12.0 / 11.9 |
| generator's cores | 9.4 / 9.4 / 9.2 | 9.4 / 9.1 / 9.0 |
| delivery p50, ms | 40 / 37 / 32 | 48 / 34 / 30 |
| p99 | 578 / 123 / 53 | 190 / 81 / 47 |
| at 1.29 million: p99 | | 161 / 91 / 42 |
| the short one, 3 million offered: million saved | 2.18 / 2.30 / 2.08 | 1.81 / 2.19 / 2.70 |

**`key_seq` now costs the nodes a tenth more,** where it cost 27%: 14.0, 13.9 and 14.2 cores against 12.8 and 12.7, in short runs at 1.5 million. The third plain run was disturbed.
Some of that is probably a longer interval, since the loops alone take a fifth more. Its p99 is 67 to 93 ms, which is a miss. Followers still unpack numbered frames on the loop.

**bulk-16 did not measurably gain.** It saved 1.91, 2.14 and 1.92 million a second before, and 2.20, 2.34 and 1.79 after, in runs of 2 s. A later set gave 2.40, 2.04 and 2.36.
That is about 0.7 of Kafka's earlier figure, where the aim is 0.9. The nodes use 3.7 of their 6 cores, and the loops have three fifths of that. Half of a loop's time is copies, its own and the kernel's, and checksums.
Reaching 0.9 needs sockets to be read and checked off the loop, which is not built. It would also write about 2 GB/s, near all that these disks give.

## Each change

Only two were timed alone. For the others, these are the cores of their own functions in single profiles, which differ by about a tenth from run to run.

| change | gain |
|---|---|
| **A busy thread gets back the block that it freed last.** mimalloc goes through a whole page of blocks first, and its read of each was the program's hottest instruction | With a switch: nodes 13.3 and 13.2 against 14.0 and 13.2, and the generator 10.1 and 10.0 against 10.5 and 10.1. The loops' allocator fell from 0.39 to 0.18. It costs up to 2 MiB a thread |
| **A second worker is woken for 768 KiB,** and not 192 | One worker in place of three took 12.1 cores against 12.7, with a p99 of 49, 122 and 51 ms against 58, 52 and 249. The threshold keeps the others for long queues, and was not timed by itself. On a machine with idle cores it may add half a millisecond to a step |
| Iterators of records, batches and acks are always inlined. Short varints and short keys' hashes take no branch or call | The loops' intake went from 0.30 to 0.22, and drafting from 0.63 to 0.51. Acks did not move |
| A key's row is advanced in place | With the inlined walk, applying and finding keys went from about 1.2 to 0.95 |
| Each draft has its own table of producers' numbers | Acknowledging took 0.09 when two entries were in flight. It was not profiled again at that load |
| The stencil codec's digits are halved with vectors | Packing a reading went from 231 to 209 ns |
| A link goes by its first bundle, and not its last, to choose a codec | zstd's search went from 0.13 to 0.09. The last is a scrap, so a comparison stayed due for the full ones. Some zstd is still not traced |
| The generator prefetches its table of producers, and looks at two silences for a stall | 0.40 to 0.23; 0.28 to 0.24 |
| A block is sorted by counting, and sliced by binary search. Large relayed writes stay in their frame. The log's thread prefetches sectors | The log's thread went from 0.40 to 0.35, and slicing from 0.15 to about 0.12. The others were not measured |

## Tried and dropped

| | |
|---|---|
| A frame of its own for each large block, so that followers copy none (b9a54b03) | bulk-16 saved 2.13, 2.29 and 2.22 million, against 2.40, 2.04 and 2.36 |
| A producer's few sessions in no order, with a prefetch (2a2a32e3) | 0.13 cores against 0.14 |
| A shorter path through the stencil packer, for a label and a number within 16 bytes | 3% of that function |
| Two writer threads in place of four | 12.6 to 13.0 cores, and the same waits |
| The generator under `SCHED_IDLE` | The loops waited half as long for a core, and the p99 was 71, 64 and 146 ms against 83, 74 and 86. Any other program would starve it |

**A wrong guess:** we took the loops' waits for a core to be much of the tail, since they are a fifth of the time that the loops run. Halving them gave 1 to 3 ms of the median at best.
