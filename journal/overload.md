# Overload that fed itself

At three times what a cluster can take, producers should slow down, memory should stay under `--memory`, throughput
should stay near its peak, and no elections should start. `workloads/overload.toml` is the test, with `--pin 2`. Figures are
single runs, on an idle machine unless they are the audit's.

## What went wrong

Once large entries were written once, a saturated bulk-256 took 782 to 871 MB of a node's 512, with stalls of 2 to 3 s. We
counted the rare branches that real nodes took. In one run on a loaded machine, 190,000 records arrived twice.

- **Producers put their whole buffers in the nodes' queues.** A pool now has at most a sixth of its buffer in flight. The rest
  waits where it makes larger batches. A quarter gave 1.64 million at 16 partitions but stalls of 4 s at 256. An eighth gave 1.58
  million and 1.3 s, and a sixteenth 1.32 million. That limit is the pool's *window*. A *lane*, which is one producer's
  queue for one partition, does not count against it while it is in trouble, so a lost partition cannot hold the window.
- **One late receipt counted as trouble**, so a long queue lifted the window and grew longer. Now it takes two.
- **A leader refused a batch that had waited a second**, though its queue was moving. Every batch behind it was then out of
  sequence, and was sent again. A queue that moves now keeps its batches.
- **Each partition had eight entries in flight**, which is 512 MiB at 256 partitions. With 32 MiB in the node, it has one.
- **The controller swung leaders to and fro.** It ticks faster than nodes report, so it moved 32, saw no change, and moved 32
  more. Three seconds later it moved all 64 back. It now counts a handover as done when it orders it.

## Memory

The limits were constants in three places, and came to more than the whole. They are now shares in `node/src/budget.rs`. The
audit floods nodes that have 128 MiB and syncs of 300 ms. Its highest peaks, on a loaded machine:

| | MiB |
|---|---|
| before | 145 to 219 |
| shares of the whole (a debug build) | 155 to 201 |
| the write-ahead log shrinks to fit too | 151 to 162 |
| 64 MiB set aside first | 131, and one of two scenarios passed |
| a cut frame's buffer grows in fewer steps | 132, and the other passed |
| 80 MiB set aside first | 130 in one run of four; the other three passed |

All of that was aimed at the wrong thing. When we at last counted what was allocated, it was 25 MiB, in a process of 121. mimalloc
keeps a 4 MiB page for each size between 64 and 512 KiB, in each thread, and batches and entries come in all of those sizes.

| peaks in MiB, sampled each second | 8 producers of 16 kB | 96 producers of 1 MB |
|---|---|---|
| allocated | 25 | 55 to 64 |
| resident, as it was | 116 and 121 | 101 and 116 |
| freed memory given back after 100 ms | 106 | |
| given back at once | 91 | 58 |
| **no 4 MiB pages** | 80 and 74 | 91 and 98 |

Giving memory back at once would cost a system call and page faults for each large buffer. So the build turns those pages off. That was first a flag in `.cargo/config.toml`, which `cargo install --git` ignores, and is now in the program's [build script](../crates/tidelog/build.rs).
We have not timed either.
At the default of 512 MiB, overload.toml's highest peak had been 474 MB. In two runs since it was 163 and 239.

The limit is still kept by slack, and not by measuring the process. Tables of keys and producers were outside it,
[until later](tables-and-the-memory-limit.md).

## What is left

The workload first offered 6 GB in 4 s, on a guess that the cluster would take 400 MB/s. It took 250 to 260, so the backlog ran into the
last phase, which failed. It now offers three times the rate that the cluster does take. On cores that others are using, it can still fail that way.

After the [loops of a starved cluster](bugs/starved-clusters-stall.md) were mended, it passed on a busy machine. It saved 155,000 to 270,000 a second,
as the other work came and went. No election began during the flood, no record was sent twice, and no client left its home.

On an idle machine, one run each:

| offered a second | 300,000 | 400,000 | 1,000,000 | 1,300,000 |
|---|---|---|---|---|
| saved a second | 292,000 | 334,000 | 384,000 | 371,000 |
| the largest node, MB | 148 | 223 | 261 | 261 |

So throughput does not fall at three times what the cluster can take. The audit has seen elections in 2 of 12 floods, at load averages near 90. One lot
came from [moving leaders for balance](bugs/balance-cost-more-than-a-crash.md), and is fixed. In the other, the metadata group and three ledgers left a live
leader, most likely because [equal disks looked unequal](bugs/equal-disks-looked-unequal.md).
