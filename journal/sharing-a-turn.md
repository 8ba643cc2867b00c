# Sharing a turn with worker threads

## The problem

[At half the real peak](the-real-peak-with-packed-blocks.md) each node's loop was 90% busy, and waits were hundreds of milliseconds. The aim is 3 million readings a second at a p99 of 50 ms, on one 32-core machine that also runs the generator.
**It is still missed.** That machine now saves 2.6 million a second with waits of seconds, and has a p99 of 52 to 63 ms at 1.5 million. [A later entry](what-the-real-peak-costs.md) has the roofline.

## Options

| | |
|---|---|
| jobs that end in any later turn, as the disk's do | Not built. A seal or an election could come between an entry's draft and its log. Completions that trickle in would also break an interval's one envelope and one log write into many |
| several loops in a node | [Considered before](cores.md). Several nodes give the same |
| **tasks that are joined at a fixed point** | Built. The loop drafts the next entry while a worker packs the last. It runs whatever no worker has begun, so results never depend on threads, and the simulator has nothing to schedule |

[Tasks](../crates/protocol/src/work.rs) make and open bundles, pack blocks, unpack them into readers' checksummed parcels, and encrypt and send large writes to peers. Under 16 KiB, the work is done in place.
The price is that a worker which loses its core in mid-task holds the loop up.

Reading and decrypting sockets, checking frames, drafting entries, digests, and a follower's unpacking for its key table are still on the loop.

## Before and after

All runs are on a 32-core Zen 3 virtual machine, with LTO, on its disk. No record was wrong. `real-peak.toml` was cut to 3 s of warm-up and 4 s of peak, with 8 splits.
dedf5cee and the new build ran in turn, three times. The new one also has [the stencil codec](the-stencil-codec.md), cheaper clients, huge pages, credit, and intervals that grow to 22 ms under load.
Where it has two figures, the third run's output was lost.

| | dedf5cee | after |
|---|---|---|
| 1.5 million a second: delivery p50, ms | 268 / 109 / 101 | 34 / 33 |
| p99 | 1,278 / 803 / 317 | 59 / 52 |
| nodes' cores | 13.3 / 13.8 / 13.9 | 13.2 / 12.4 |
| the same with `key_seq`: nodes' cores | | 16.4 / 16.1 / 16.4 |
| p99 | | 369 / 127 / 142 |
| 2.1 million: p99 | | 354 / 227 / 2,785 |
| 3 million offered: million saved | 1.55 / 1.88 / 1.95 | 2.61 / 2.61 |
| p99 | 5,669 / 4,162 / 4,227 | 2,294 / 1,655 |
| disk bytes; bytes across zones | 1.19; 0.98 | 1.21; 1.01 |
| bulk-16, two cores a node, 3 s: million saved | 2.31 / 2.03 / 1.95 | 2.50 / 2.26 / 2.15 |

So `key_seq` costs 27% more, where the aim is a quarter. Bulk gained a tenth, within the drift from run to run. Kafka was not run again.

Runs of the whole file followed, but the host withheld 35 to 154 CPU-seconds from each. They saved 2.05, 1.75 and 1.67 million a second, and at half the rate had a p99 of 0.8 to 5.8 s.
The largest node took 380 MB. `--disk-ceiling` gave 673 MB/s there, and 875 on a quiet host. The real peak needs about 280 of that, since it writes 1.2 bytes and not 3.

## Each change by itself

Three runs each, of one build with a switch.

| | rate | nodes' cores | generator's | p50 | p99 |
|---|---|---|---|---|---|
| no workers | 1.8 million | 14.1 to 14.4 | 11.5 | 50 to 53 | 103 to 187 |
| three workers, with the profiler on | | 15.5 to 15.7 | 10.5 | 44 to 48 | 92 to 129 |
| and the heap in huge pages | | 14.8 to 15.0 | 10.7 | 40 to 42 | 82 to 151 |
| a later build, with an interval of 16 ms | 2.1 million | 16.1 to 17.2 | 10.2 | 81 to 516 | 187 to 2,900 |
| waiting twice as long for late bursts | | 16.7 to 17.3 | 10.0 | 80 to 121 | 245 to 1,155 |
| 16 generator processes, not 24 | | 16.9 to 17.1 | 10.4 | 81 to 141 | 305 to 2,228 |
| `--batch-interval 24ms` | | 15.2 to 15.4 | 11.2 | 53 to 59 | 104 to 125 |

**We expected more of the workers.** They take 5 ms off the median for a core more, since this machine has few idle cores to give them. A node with a machine of its own should gain more, which was not measured.
A longer interval gained far more, so full loops now ask for one.

These were not timed alone: putting large pushes off until acks have left, waking a writer thread from 12 sends and not 32, sending large writes within a zone without a bundle, and several prefetches.

## What is left

At 2.1 million a second the loops have 64% of the nodes' samples, workers 22% and writer threads 11%. The loops are 95% busy, and the machine is 14% idle.
So moving more work off the loop can give about a tenth, and the rest must come from doing less.

| of the loops' time | |
|---|---|
| the kernel | 19% |
| drafting and applying entries | 11% |
| intake and acks | 8% |
| copies; the allocator | 8%; 7% |
| codecs, in small tasks and those that no worker had begun | 6% |
| checksums and hashes | 5% |

Where we looked at instructions, in drafting and in the producers' table, most samples were waits for memory. A late burst costs each partition another entry, and each of its readers another send:
there were up to 22,000 entries a second, where one for each interval makes 15,000. Past saturation, readers also fall back to reads from storage, which took another core.
