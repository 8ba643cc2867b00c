# Writing large entries once, and the rest of the bulk path

Placing has since been [deleted](one-way-to-the-disk.md).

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

## Counting the copies

With three nodes, a node sees every byte, leads a third of them, and relays two thirds of what its clients send.

| step | for this share | copies, before | now | checksums | walks |
|---|---|---|---|---|---|
| from a client: frame put together, batch decoded | 1/3 | 2 | 2 | 1 | |
| relayed: sent, and decoded by the leader | 2/9 | 2 | 1 | 2 | |
| leader: checked, and put in a block | 1/3 | 1 | 1 | | 2 |
| leader: sent to two followers | 1/3 | 2 | 0 | 2 | |
| follower: decoded | 2/3 | 1 | 1 | 1 | |
| applied: the digest | 1 | | | 1 | |
| sorted into a chunk | 1 | 1 | 1 | 2 | 1 |
| a page for one group, and its frame | 1/3 | 2 | 1 | 1 | 1 |
| **a byte, on one node** | | **4.4** | **3.2** | **5.4** | **2** |
| more, if its entry is small: payload, and sectors | 1 | 2 | 2 | 2, and parity | |

The kernel's copies are not counted. Nor is the extra one for a peer's frame that is cut by the end of a read.

The count matters less than what is in the cache. Copying a record into cold memory took 45 to 50 ns, whether by itself or in one
large copy. Clearing the buffer first did not help. So we looked for waits on memory, and for work that was not needed at all:

- **Blocks, batches and pages of 16 KiB go to the socket from where they lie,** in `df092e8`.
- **Encoding a chunk** was a fifth of the profile, and half of that was sorting records and walking a cold block. Now it sorts plain
  numbers, and reads the block through once before it walks it.
- **Readers at the tail were served from the disk.** At 256 partitions each log could keep 64 KiB, which is less than one entry, and
  a reader often had to wait for credit. Now the node keeps its newest 16 MiB, whichever logs they are in. Reads at 256 partitions
  fell from 31 to 41 MB/s to under 10.
- **A job woke two threads,** one to run it and one to wait for the next.

Decoding into slices of the frame was not built. Those copies were 2% of the profile. The kernel would then be the one to write to
cold memory, and one small entry could keep a whole read's buffer alive.

## The disk is the limit

We later found that [it takes much more from huge pages](huge-pages-for-the-disk.md).

One run each, in this order, on an idle AMD EPYC. Each is 2 s at half the rate and 4 s at the rate, which is 2.4 million a second at 16
partitions and 1.8 million at 256. *Before* is `11e8a10`.

| | partitions | saved, millions a second | records a CPU-second, thousands | loop, cores | the disk took, GB/s |
|---|---|---|---|---|---|
| before | 16 | 1.84 | 388 | 0.82 | 1.26 |
| after | 16 | 1.94 | 462 | 0.71 | 1.30 |
| before | 256 | 1.47 | 308 | 0.74 | 1.30 |
| after | 256 | 1.38 | 336 | 0.61 | 1.14 |
| after, under the profiler | 16 | 1.75 | 410 | 0.73 | 1.18 |
| after, under the profiler | 256 | 1.46 | 322 | 0.67 | 1.14 |
| huge pages | 16 | 1.93 | 467 | 0.65 | 1.07 |
| huge pages | 256 | 1.60 | 377 | 0.67 | 1.44 |
| an allocator that never gives memory back | 256 | 1.58 | 371 | 0.66 | 1.39 |
| twice as much in flight from each client | 256 | 1.53 | 364 | 0.66 | 1.24 |
| one small entry in flight instead of two | 256 | 1.41 | 350 | 0.57 | 1.11 |
| 48 chunk threads instead of 16 | 256 | 1.22 | 297 | 0.61 | 1.28 |
| 6 chunk threads | 256 | 0.97 | 280 | 0.55 | 1.15 |
| written once from 32 KiB | 256 | 1.24 | 321 | 0.57 | 0.86 |
| entries of up to 1 MiB | 16 | 1.42 | 431 | 0.58 | 0.98 |
| dialling leaders | 256 | 1.46 | 374 | 0.61 | 1.18 |
| before, again | 16 | 1.40 | 380 | 0.65 | 0.98 |
| before, again | 256 | 1.30 | 301 | 0.64 | 1.15 |

The changes save 8 to 16% of the CPU, and the rate does not follow. No core is full. The rate follows the disk, which three
nodes share and which drifted by a quarter between the first run and its repeat. That hides whatever the variants did, so none was
kept. Huge pages and the allocator's setting also cost 70 to 130 MB a node.

Three times Kafka's rate at 256 partitions is 2.6 million records a second. Written only once on three replicas, that is 1.75 GB/s,
and this disk never gave us more than 1.5. Kafka without fsync answers from the page cache, so a short run does not wait for
the disk. **We guessed that copies were the limit, and on this machine they were not.**

## Alternating runs, and a design that lost

Three of each, on another machine of that kind. *Before* is the same code with those four changes undone, except that it still
writes several buffers in one call. They offered 2.1 million a second at 16 partitions, and 1.4 million at 256.

| | | saved, millions a second | records a CPU-second, thousands | disk bytes a byte | delivery p99, ms |
|---|---|---|---|---|---|
| 16 | before | 1.78, 1.78, 1.62 | 376, 400, 402 | 3.4, 3.5, 3.4 | 946, 811, 1,270 |
| | after | 1.94, 1.62, 1.63 | 440, 435, 443 | 3.5, 3.5, 3.5 | 469, 1,286, 1,221 |
| 256 | before | 1.24, 1.18, 1.14 | 266, 266, 271 | 5.4, 4.5, 4.6 | 954, 1,114, 1,204 |
| | after | 1.29, 1.26, 1.24 | 308, 302, 303 | 4.8, 4.5, 4.5 | 721, 926, 967 |
| | after, and gathering | 1.26, 1.20, 1.18 | 294, 290, 290 | 4.3, 4.3, 4.3 | 799, 995, 1,147 |

So a CPU-second carries an eighth more. The rate is 6% higher at 256 partitions, and no different at 16.

**Gathering** held a partition's batches for up to 150 ms while the disk was behind, so that they made an entry large enough to be
written once. It wrote fewer bytes, in 26,000 writes a second instead of 19,000, and carried less in all three runs. It was not kept.
So small writes cost this disk something too, and not only bytes.

The day's peak, held for 8 s on nine nodes, gained nothing. Before, it gave 41,000 and 40,000 records a CPU-second, with a p99 of 35 ms
both times. After, it gave 40,000 and 39,000, with 37 and 35 ms. Two runs cannot tell that from noise. The largest node took 9 and 17 MB
more, probably because the cache of recent entries now fills.
