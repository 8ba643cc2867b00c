# Writing large entries once, and the rest of the bulk path

Unless it says otherwise, each figure is one run of 4 to 8 seconds on an idle 32-core machine, with three nodes on two
cores each and one disk: `tidelog bench workloads/bulk-16.toml --pin 2 --rate-scale 3.3`. Every record was checked. Figures in
different rows may come from different machines of the same kind, whose disks differed by a good deal.

## The problem

The first version wrote every byte to the shared log and again to a segment. That was 7.6 disk bytes for each saved
byte, and it saturated near 0.9 million records a second. The aims were 1.62 million at 16 partitions and 1.55 million at
256, which are 1 and 3 times Kafka's rates without fsync in earlier measurements.

## What the disk allows

A small C program, in three processes, imitated each design. MB/s for each node:

| design | 16 files | 256 files |
|---|---|---|
| shared log alone | 716 | |
| shared log, then segments | 442 | |
| segments only, 16 threads, through the page cache | 675 (0.51 of a core) | |
| the same, past the cache | 673 (0.25 of a core) | 226 at 32 KiB a sync, 370 at 64 KiB, 462 at 128 KiB |
| the same with 4 threads | 485 | 257 at 64 KiB |

So writing once needs large entries, many syncs at a time, and no page cache.

## Options

- **Keep large entries in the shared log, and point at them.** Sealed files must be the same on every replica, so the
  seal would write them again. Not built.
- **Let the leader skip its own log.** Five writes for six, and a commit would wait for the slower follower. Not built.
- **Write the entry's chunk to its segment before it is committed.** Built, in `43a4025`. `docs/storage-format.md` has the
  rules. It is only a short cut: an entry that cannot be *placed* in this way stays in the log, so both designs are still
  there and the size of an entry chooses. The design that writes everything twice is that commit's parent.

One program with the threshold on and off:

| load | | saved a second | delivery p50 / p99, ms | disk bytes a byte |
|---|---|---|---|---|
| bulk-16, 0.5 million | once | 500,000 | 7 / 29 | 6.8 |
| | twice | 499,000 | 8 / 28 | 6.8 |
| bulk-16, 1 million | once | 995,000 | 27 / 72 | 4.0 |
| | twice | 949,000 | 122 / 659 | 7.2 |
| bulk-16, 1.3 million (threshold 128 KiB) | once | 1,295,000 | 35 / 285 | 4.1 |
| | twice | 957,000 | 987 / 3,441 | 7.5 |
| fleet-16, 200,000 | once | 198,000 | 70 / 194 | |
| | twice | 196,000 | 66 / 174 | |

Entries grow only when the node falls behind, so light loads still write twice. So does day.toml, at 7.7 bytes a byte,
whose entries are far below the threshold. It was not run with the threshold off.

The table of the disk suggested a threshold of 128 KiB. In the system, at 256 partitions, 64 KiB did better (1.16 against
1.06 million), and 48 and 32 were no better than that. It is 64.

**What it costs.** A large entry waits for two syncs in a row, and holds up the small entries behind it. Its chunk can be as
small as 64 KiB, of which a narrow reader scans more. A reader that lags finds it on the disk and not in the page cache. Until it
is committed and settled it has no parity, so a crash together with damage to that chunk on every replica loses it. And it
brought [a bug](bugs/hollow-entry-taken-for-an-empty-one.md) that could have given a wrong answer.

## Following the bottleneck

| change | bulk-16 | bulk-256 |
|---|---|---|
| written once | 1.17 million | 0.71 million |
| fewer copies between nodes, XXH3 with AVX2, a fast path for record lengths, batches that grow, chunks written side by side | 1.50 | 1.06 |
| the chunk threads at a lower priority than the loop | 1.64 | 1.15 |

The second row's changes were measured together. At 256 partitions a producer had been sending about one record a batch.
Now it has two small batches in flight to each partition, and gathers the rest.

## Where it stands

At `17eff6a`, in one run each, two seconds at a time. Delivery p99 in ms:

| offered | first 2 s | second | third | fourth | records a CPU-second | disk bytes a byte |
|---|---|---|---|---|---|---|
| bulk-16, 1.4 million | 680 | 95 | 54 | 50 | 365,000 | 3.5 |
| bulk-16, 1.65 million | 557 | 257 | 191 | 98 | 408,000 | 3.3 |
| bulk-256, 0.8 million | 408 | 130 | 101 | 68 | 202,000 | 7.0 |

So 16 partitions reach Kafka's rate, but **not within 250 ms over a whole run** that starts cold. 256 partitions saturate near 1.1
million, which is 2.1 times Kafka's rate and **not 3**. Leaders were being moved in those first seconds. The controller has since been
[steadied](overload.md), and these runs were not repeated.

Three alternating runs against `b3a0cd4`, which is before any of this. They offered 1 million a second for 2.5 s, **on a machine with
a load average near 60** and no pinning, so the rates are rough and only the comparison means much.

| | | saved, thousands a second | records a CPU-second, thousands | disk bytes a byte |
|---|---|---|---|---|
| bulk-16 | before | 533, 476, 448 | 185, 211, 206 | 7.6, 7.3, 7.2 |
| | after | 786, 828, 507 | 356, 332, 318 | 3.5, 3.5, 3.5 |
| bulk-256 | before | 246, 398, 224 | 129, 158, 114 | 7.1, 7.1, 7.5 |
| | after | 614, 634, 571 | 250, 237, 242 | 4.4, 4.4, 4.5 |

## Wrong guesses

- **Dialling leaders** saves 8% of the network's bytes, and did not help: 1.29 against 1.50 million at 16 partitions, and 0.93
  against 1.06 at 256. In an earlier build it had won, 1.31 against 1.17. The default is still to relay.
- **Writes of 8 MiB to the shared log**, to spread the cost of a sync. Laying out sectors went from 4% of the profile to 10%.
  They are 4 MiB again.
- **A pool's window** first counted lanes that were waiting to send a probe, and the probe waited for the window. The
  benchmark hung, and the simulator failed in 10 of 354 seeds.
- **The disk as the cause of day.toml's stalls.** We timed every write to the shared log on nine nodes, through a ramp with
  233 splits. 675 took 10 to 30 ms, 60 took longer, and none took 100 ms. The longest stall was 155 ms, with the host short of
  CPU. By then chunks bypassed the page cache, so this does not say what caused the first version's stalls.

## Still to do

At 256 partitions the entries are too small to be written once until a commit takes about 100 ms, and by then the p99 is
over 250 ms. Below that, the shared log's one thread encodes, writes and syncs in turn. Overlapping those is the next step.
