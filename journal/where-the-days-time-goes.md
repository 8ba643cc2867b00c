# Where the day's time goes

`day.toml` should save 60,000 records a server CPU-second, with a reshard wait of 40 ms. **Its pieces add up to about 41,000.** This entry shows what is in the way.
Runs are of pieces of the day with all its clients, on idle 32-core virtual machines, unless they say otherwise. None had an error.

## Each part's share

| | seconds | cores | share of the day's CPU |
|---|---|---|---|
| the nights | 55 | 1.8 | 16% |
| the ramp and the evening, scaled from 3.5 cores at 143,000 records a second | 120 | 3.7 | 69% |
| the peak, from [an earlier run](steps-that-end-on-arrival.md) | 20 | 4.8 | 15% |

So the ramp decides. The day has 26.3 million records, for which the aim allows 2.25 cores on average.
Seven times the night's records take only twice its CPU, because most work is done for each connection in each batch interval.

## The profile

These are shares of the nodes' samples, on a machine that was full of other work, in builds without link-time optimisation. *A third* has three nodes, and a third of the ramp's clients and records.

| | the night | a third |
|---|---|---|
| **the kernel:** sends to clients | 26% | 26% |
| sends to peers | 5 | 3 |
| reads | 3 | 4 |
| sleeping, waking and polling | 9 | 5 |
| the disk's writes and syncs | 7 | 5 |
| **tidelog:** replicas, with Raft, the appender and the producers' tables | 9 | 18 |
| making readers' pages | 7 | 7 |
| consumer groups | 3 | 2 |
| the rest: routing, acks, envelopes, the table of connections and the log's encoding | 31 | 30 |

On the whole ramp, checking sealed files took another 3.7%. The hottest function of our own has 1.8%.

## The roofline

A reader gets a packet in each interval, and so does a pool. That is about 2,500 sends, at 10 µs each, of which nearly half is the receiving side, which loopback charges to the sender.
At 24.5 ms they take 1.0 of the 2.25 cores, and the rest of the kernel's work about 0.6. Our own code takes about 1.7, so **it would have to cost under two fifths as much.**

The interval is the only large lever. A delivery's p99 is the interval and 12 ms more:

| the ramp, at the median | ms into the interval |
|---|---|
| clients are read | 0.9 |
| the peers' writes are in | 2.4 |
| the last ack is in, after a sync of 1.3 ms | 8.4, and 10.2 in one interval of ten |

Going from 16 to 28 ms [took a record from 30.4 to 22.5 µs](steps-that-end-on-arrival.md), which fits 12 µs and 295 µs over the milliseconds. By that line the aim needs an interval of about 60 ms, and waits of over 70.

## A steadier interval

The interval was chosen from the last 40 passes, in steps of 2 ms, and each change cut one interval short. We reckoned that its wandering cost 5 to 8%.
It now goes by 160 passes, in steps of 1 ms, and a small change waits until the old and the new length end together.

| the ramp, in the order run | mean interval, ms | its 10th to 90th percentile | records a CPU-second | delivery p99 | reshard wait |
|---|---|---|---|---|---|
| before | 23.9 | 22 to 26 | 40,500 | 36.1 | 35.6 |
| after | 24.8 | 24 to 25 | 41,200 | 36.9 | 36.6 |
| before, with another seed | 23.8 | 22 to 24 | 40,900 | 36.4 | 36.1 |
| after | 24.5 | 24 to 25 | 41,100 | 36.9 | 35.8 |

**That guess was wrong: it gains 1%,** and the longer interval explains that. We kept it because it also reviews twice as often, which a loop that is filling needs.

The later rows also send a coordinator's entry with the partitions' when it is nearly due. That shows only at intervals of about 20 ms or less:
at night a node wrote its log 1.29 times in an interval of 19 ms before, and 1.05 times in one of 16 ms after.

## The night's wait

The night's p99 was 26 ms at cec5bfce, and is 36.

| the night | delivery p50 / p99, ms | cores |
|---|---|---|
| at 28 ms, as the nodes choose | 21 / 36 | 1.8 |
| `--batch-interval 16ms` | 14 / 23 | 2.4 |

To have 26 ms again would take about 0.4 more cores at night, which is 3.5% of the day. The work that a longer interval saves there is between nodes, and we found no way to avoid it.
The night's wait is no longer than the rest of the day's, and cost is the figure that misses, so we left it.

## Delay and jitter

[Twelve machines](twelve-machines.md) had a p50 and p99 of 46 and 81 ms. We gave the cluster of [`waits.rs`](../crates/sim/tests/waits.rs) worse links.

| round trip, ms | delivery p50 / p99 | ack p99 | entries a second |
|---|---|---|---|
| 1 to 5 | 24 / 37 | 37 | 780 |
| 1 to 13 | 34 / 51 | 65 | 1,210 |
| the same, held at 24 ms | 38 / 57 | 62 | 830 |
| 1 to 21 | 49 / 71 | 85 | 1,890 |

A record crosses six links, and three of its steps wait for the slowest of several peers. The waits grow in line with the jitter, and nothing collapses.
The real links had a median of 2 to 4.5 ms, so they explain about 25 of the 46 ms. The rest fits their loops, which in the first runs worked for 10 to 12 ms of each interval where ours take 5.7. We found nothing in the schedule to mend.

## A trap

The benchmark starts workers for a workload's highest rate, so the night alone gets two for its readers, where the whole day has nine. With those the night's p99 was its interval and 14 ms, against 7 or 8. Give a piece of the day `--workers 17`.
