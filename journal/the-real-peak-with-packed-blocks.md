# The real peak with packed blocks

[Earlier runs](earlier-runs.md#realistic-readings-and-bytes-across-zones) has the runs. The bytes met their limits, the rate rose from 1.0 to about 1.8 million a second, and the waits are still seconds.

## Why it misses

One profile of the twelve nodes of 5cf0c2be, at 1.5 million readings a second, with their folders in memory and the machine nearly idle. Delivery p99 was 330 ms, so the disk is not the cause.

| | share of the nodes' 13.5 cores |
|---|---|
| the loops | 81%, so each was about 90% busy |
| writer threads; the log; chunks | 12%; 4%; 3% |
| of all that: zstd | 27% |
| the kernel | 24% |
| copies | 6% |

**The loops are full at half the rate.** They compress and unpack bundles and blocks themselves, and no function of our own is above 2.3%.
The generator took 12.3 cores. So moving zstd to other threads should end the waits at this rate, but 3 million will not fit 32 cores until both sides are cheaper.

## What it cost elsewhere

cec5bfce and 2c40e393 ran in turn. The host withheld much CPU from the second deep-history of 2c40e393, which did not end, and from both of the third.

| | cec5bfce | 2c40e393 |
|---|---|---|
| bulk-16 at 5.6 times its rate: thousand records a second | 1,917 / 1,932 / 920 | 1,786 / 1,971 / 762 |
| the same: thousand records a CPU-second | 455 / 474 / 245 | 509 / 570 / 224 |
| deep-history, cut to 20 cycles: narrow readers are done, s | 5.3 / 5.4 / 36 | 6.0 / none / 18 |
| the same: wide readers, s | 10.1 / 10.2 / 44 | 11.4 / none / 27 |
| the same: disk bytes a saved byte | 5.2 / 5.2 / 8.1 | 8.3 / none / 8.9 |

In the one quiet pair, deep history is 12 to 14% slower, though it was to be no slower.
