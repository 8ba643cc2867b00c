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

So a small limit can still be passed by a little. It is kept by slack, not by measuring the process.
At the default of 512 MiB, the highest peak in overload.toml was 474 MB.

## What is left

The workload first offered 6 GB in 4 s, on a guess that the cluster would take 400 MB/s. It took 250 to 260, so the backlog ran into the
last phase, which failed. It now offers three times the rate that the cluster does take. A run of about that size, before the
leaders were steadied, saved 279 MB/s against about 350 for bulk-16, and missed the last phase's p99 of 50 ms with 63.

A client leaves its home when any one lane has stalled, and under a flood that happened 200 to 800 times. Each time it sends records
again. Single records waited 5 to 9 s.

The workload has not been run to its end on an idle machine since the last of these changes.
