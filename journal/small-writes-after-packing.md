# Did packed blocks make small writes dearer?

Three comparisons with 63fe131b said so. In each, only the old build had link-time optimisation. We repeated them with 5cf0c2be, and thin LTO in both.
**A lone write is still about 2 to 3% slower.** The other two losses did not come back. Neither change that we tried is kept.

| new against old | the first comparison | like for like |
|---|---|---|
| a lone write's median ack | [+0.2 to +0.5 ms of 2.5](paying-for-each-peer.md#what-it-costs-elsewhere) | +0.05 to +0.08 ms of 3.6 in the calmest runs, and more in others |
| small entries, records a CPU-second | -4 to -13% | +1 to +7% with readings, 0 to -2% with random values |
| an outage's backlog, records a CPU-second | [60,000 against 95,000](a-busy-node-says-so.md) | 33,000 to 46,000 against 21,000 to 34,000 |

All runs were side by side, on 32 virtual cores with a load average of 80 to 170. All but the last experiment's had a raised priority. So trust no single wait.
But for the outage, a run has three nodes, 16 partitions, eight producers and four readers, and lasts 8 or 10 s. None of those had an error.

## A lone write

| 50 records a second, unless stated | the old median, ms | new less old, ms |
|---|---|---|
| readings, in memory | 9.7, 5.6, 6.2 | +0.19, +0.13, +0.48 |
| random, in memory | 4.8, 4.8, 5.6 | +0.06, +0.16, +0.26 |
| the same, with the new build lacking LTO | | +0.38, +0.42, +0.77 |
| readings, on the disk | 11.1, 7.5, 8.2 | 0.00, +0.35, -0.32 |
| random, on the disk | 6.9, 6.4, 6.6 | -0.16, +0.22, +0.67 |
| 100 readings a second, in memory, with fewer clusters at once | 3.5, 3.7, 3.6, 3.6 | +0.06, +0.06, +0.08, +0.05 |
| the control: a second copy of the old build, in those runs | | +0.02, -0.19, 0.00, +0.06 |

The new build was the slower in all ten runs in memory. We found no single cause:

- **System calls are the same.** In 5 s, old against new: 4,458 and 4,313 sends, 3,848 and 3,854 reads of sockets, 797 and 824 syncs, 3,475 and 3,643 waits. That includes the generator's.
- **The nodes' CPU time is no higher:** 360 to 441 records a CPU-second, against 351 to 421.
- **zstd had 2 of 22,000 samples,** since a frame under 256 bytes is not tried. The writer threads had none.
- Packing the block, and spreading it over sectors, each have under 0.5% of the samples. We guess that it is the sum of such steps, in cold caches.

These runs have no zones, so they say nothing of commit notices, or of compressing bundles.

## Small entries

At 12,800 records a second, in memory. We did not count the records in an entry.

| | records a CPU-second, old | new | median ack, new less old, ms | network bytes a saved byte |
|---|---|---|---|---|
| readings | 13,700, 10,600, 11,200 | 14,700, 10,900, 11,400 | +1.7, +0.3, +3.3 of 15 to 26 | from 5.4 to 3.8 |
| random | 9,540, 8,160, 10,700 | 9,500, 8,120, 10,480 | +1.2, +0.7, +0.5 of 10 to 14 | from 5.6 to 5.5 |

**The acks are later in all six,** and a later turn takes a larger batch, which flatters the new build's CPU figure.

With readings, zstd is 5.4% of the nodes' time, and building its Huffman tables is a fifth of that. We left those, since they save bytes.
With random values zstd is 0.2%. Copying grew from 2.0 to 3.3%, and the chunk threads from 2.4 to 3.3%. Allocation fell.

## An outage's backlog

3,000 gateways send 12,000 records a second to three nodes that share one core, without TLS, and are cut off for 60 s.

| while overloaded | old | new |
|---|---|---|
| records a CPU-second | 21,000, 26,000, 34,000 | 46,000, 35,000, 33,000 |
| batches and probes a saved record | 1.64, 1.26, 0.48 | 0.44, 0.64, 0.74 |

The cost mostly follows what is sent again, which differs threefold between runs of one build. So one run of each shows nothing.
That core was nearly full even before the outage, unlike in the first comparison. No run had cleared its backlog when it was stopped, after 43 s or a million records, and so none checked its records.

## What we tried

**A queue for disk jobs that does not spin** (`f641a8f5`). The channel's receiver spins, and yields up to four times, before it sleeps. That is a tenth of the log writer's time, in both builds.
We ran a mutex and a condition variable only together with the next change, without LTO.

| | records a CPU-second | median ack |
|---|---|---|
| lone writes, in memory, six runs | +4 to +8% | -0.3 to +0.3 ms |
| small entries, in memory, 14 pairs | +3 to +23% | 3 to 71% later |
| small entries, on the disk, three runs | 0 to -9% | 0 to 15% earlier |

We cannot explain those waits. The generator's own lag moved with them, so they may be the busy machine's doing. It is worth another try on a quiet one.

**Hashing a write's small fields a sector at a time** (`9cb6acb4`). Encoding and hashing fell from about 470 samples to 400, of 50,000 or more, which does not pay for a second path.
Yet its three runs had 4 to 13% fewer records a CPU-second, and acks 12 to 18% earlier. That build also had a few unrelated commits. So side by side on a full machine, nearly equal builds can differ by this much, three times in a row.
