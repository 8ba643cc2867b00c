# Beside Kafka, like for like

## The problem

Our figures for Kafka were the highest rates with *acknowledgements* under 50 ms, found in trials of 3 s on a JVM that was hardly warm. Ours were *delivery* times at fixed rates.
An earlier measurement that searched both alike gave 6.1 times Kafka at 16 partitions and 10.9 at 256. The aims were 12 and 20, and [the write path](the-write-path.md) had changed since.

`peers/compare` now searches both by delivery time, on the same cores, in trials of one length and to one precision. Kafka keeps one cluster, because its JVM takes most of a
minute to warm up on two cores, and so its search moves by a quarter and does not double. tidelog gets a new cluster for each trial, and 3 s to warm up, since its first second is nearly always its worst.

## Kafka's settings

We had tuned Kafka to answer at once, with four replica fetchers. But tidelog's gain comes from waiting for an interval, and Kafka can wait too: a fetch with a large `fetch.min.bytes` gathers
for its whole time limit. Leaving that out would have flattered us. At 15,000 records a second over 16 partitions, on an 8-core machine, it took Kafka from 3,500 to 7,000 records a CPU-second.

Then one search of each, two at a time on an idle 32-core machine, in trials of 5 s. Where replicas wait, consumers wait 10 ms.

| collector | fetchers, I/O threads, network threads | replicas wait | fleet-16 | fleet-256 |
|---|---|---|---|---|
| ZGC, as we had it | 4, 8, 3 | no | 19,400 | 10,800 |
| ZGC | 1, 2, 2 | 5 ms | 19,400 | 9,200 |
| **ZGC** | **1, 2, 2** | **10 ms** | **40,000** | **10,200** |
| parallel | 1, 2, 2 | 10 ms | 33,800 | 8,700 |
| G1, pauses of 10 ms | 1, 2, 2 | 10 ms | 15,500 | under 2,700 |
| ZGC | 1, 8, 3 | 10 ms | 40,000 | 7,700 |
| ZGC | 1, 1, 1 | 10 ms | 21,700 | 8,200 |
| ZGC | 2, 4, 4 | 10 ms | 19,400 | 10,800 |

The host withheld 287 processor-seconds from the first two rows, and 70 from the last two, so those are too low, and the choice is not proved the best. We did not try Java 21's generational ZGC, nor a linger,
which gathers little from a client that sends 20 records a second.

## The result

In [three alternating runs](earlier-runs.md#beside-kafka-and-nats) of `f48a677`, tidelog carried 7.9 times Kafka's rate at 16 partitions, which **misses** the 12, and 21 times at 256.
Kafka's 8,100 to 10,700 at 256 is below the 12,600 to 15,000 of the earlier measurement, which was on another machine and with other settings. Against those, the ratio would be 13 to 15.
Twelve times at 16 partitions needs 454,000 a second. At 424,000, delivery p99 was 73 and 86 ms.

One search of `7ba9255` with no warm-up had given 240,000 and 183,000. We cannot say how much of the rise at 16 partitions is the warm-up, and how much is later work on the data path.

## What limits tidelog

No thread is full. At 300,000 records a second, a node's loop takes 0.3 to 0.55 of a core, and nearly half of that is the kernel reading 667 sockets twice in an interval. Sending acks takes 0.12, encoding
chunks 0.12 and the log 0.08. No function has over 4% of the profile. At 500,000 the nodes take 4.2 of their six cores, and the median is 45 to 70 ms. We think that an interval's burst then no longer fits in the interval.
Those profiles are from a busy machine.

On an 8-core machine, with half the clients and one core a node, we searched twice with each of these. None helped:

| | records a second |
|---|---|
| the defaults | 186,000, 263,000 |
| clients that linger 10 ms | 144,000, 252,000 |
| a batch interval of 24 ms | 212,000, 144,000 |
| both | 138,000, 157,000 |

**A search is at the mercy of one bad trial.** Three of those eight missed at their first rate, 150,000, and never tried a higher one. The largest waits came with stalls of the disk, which a
separate process saw too. Kafka does not sync, and so does not feel those.

Trials are also too short to meet the scrub's first round, which begins about 20 s after a start and reads 16 MB a second on each node for 13 s. In nine longer runs near the limit, the p99 was then anything from 2 ms to over 100 ms higher, the most when the disk stalled as well.
