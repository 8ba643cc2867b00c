# Overlapping intervals, a wait to aim for, and two shifts

## The problems

1. With 2 ms on each hop, an interval of 8 ms waited no less than one of 12. A node was in one step at a time, and steps timed out in fifths of an interval, which was less than a hop.
2. A crowd's interval never fell below 16 ms, however idle the loops were.
3. A cluster that had fallen behind stayed at 28 ms, and made further entries for whatever came late. Its limits on waiting writes counted plain sizes, so by arithmetic a node at 250,000 readings a second reached them within 28 ms.
4. Each step fills a loop or a link while the others idle. A model had gained a quarter of its p99 from two staggered turns.

Real runs are of `982e30ce` and `c38d25e4` in turn, on a 32-core AMD EPYC without link-time optimisation. Each cell has three runs, and no record was wrong. **The host starved the new build's third,** and disturbed the old one's last two a little.
The kernel had no netem, so delays are the benchmark's own `slow` on all nodes. Nothing here ran on separate machines.

## Passes that overlap

Each interval has a *pass* of its own through the steps. A wait for peers gets at least a beat and a *hop*, which is the running median of the time that their bursts take to come, up to 5 ms.
Three things had relied on a node's being owed nothing, or having nothing in flight, once in each interval: the release of clients' acks, that of commit notices, and the timing of a pass. They now count.

| in the simulator, with 2 ms on every hop | delivery p50 / p99, ms: before | after | ack p99: before | after |
|---|---|---|---|---|
| 12 ms | 20.2 / 27.5 | 20.2 / 27.5 | 27.8 | 27.8 |
| 8 ms | 18.2 / 24.5 | 18.0 / 23.2 | **30.0** | **23.6** |
| 4 ms | 16.2 / 21.5 | 16.0 / 21.0 | 23.4 | 22.0 |

Six hops and a sync take 13.5 ms there, so the medians are within 0.5 ms of that and half an interval.

| three nodes, 50,000 a second, 8 ms, and 2 ms on what nodes send | before | after |
|---|---|---|
| delivery p99, ms | 33.3 / 32.5 / 31.7 | 30.8 / 30.5 / 31.0 |
| ack p99 | 40 / 39 / 37 | **32 / 31 / 32** |
| nodes' cores | 2.52 / 2.32 / 2.30 | **1.89 / 1.87 / 2.10** |

**We had expected deliveries to gain, and it was acks and CPU.** A rushed interval had sent its records on soon enough, but presumably in more entries. The real median stayed at 23 ms, where the hops explain about 15. We have not traced that, and the delay's own thread is a suspect.

## A wait to aim for

`--target-wait` is the budget that the default already had, with a floor of a fifth of itself in place of 16 ms. A loop asks for the interval in which it is 55% busy.

| delivery p50 / p99, ms | default | `--target-wait 10ms` |
|---|---|---|
| the simulator, idle | 18 / 33 | **6 / 9** |
| that, with loops over half full of records | | 33 / 56, and as few entries as at 23 ms |
| three nodes, 50,000 a second, 400 pools and 150 readers | 22 / 37, on 0.7 cores | **8.6 / 15.6**, 8.4 / 15.6, 8.9 / 16.0, on 1.5 to 1.9 |

So real nodes miss a p99 of 10 ms at that load. Their loops probably asked for about 8 ms, since 550 connections cost something in every interval, but we did not record it.

## Overload

Once the median node's loop is over 85% busy, the interval grows to 48 ms, and what is late waits for the next one. It goes by the median so that one starved node cannot do that to all. The limits on waiting writes now count memory.

| `real-peak`, with `json` values | before | after |
|---|---|---|
| 3 million offered: million saved a second | 1.78 / 2.06 / 2.35 | 2.58 / 2.25 / 1.92 |
| thousand records a server CPU-second | 144 / 155 / 162 | 186 / 171 / 156 |
| 1.5 million: delivery p50 | 31 / 38 / 38 | 32 / 34 / 52 |
| p99 | 62 / 77 / 96 | 67 / 70 / 444 |
| thousand records a server CPU-second | 124 / 117 / 120 | 122 / 123 / 118 |

The medians gain a tenth in overload, but the ranges overlap, and the parts were not timed apart. At a rate that the machine can carry, nothing changed. **A p99 of 50 ms is still missed there.**
Clusters with relays keep 16 ms, since their nodes do not all hear each other's wishes.

## Two shifts, which lost

Stripes of the hash space, four for each node, were served alternately and half an interval apart. A request that came early waited for its own shift, and the log waited for nothing. The code is in `c38d25e4`.

| | one | two |
|---|---|---|
| the simulator, at 24 ms with idle loops: delivery p50 / p99 | 25.8 / 37.8 | 25.8 / 38.2 |
| with a fifth of each loop spent on records | 30.5 / 43.5 | 28.0 / 42.0 |
| with twice that | 36.5 / 52.8 | 33.8 / 55.8 |
| entries; packets a second, there | 2,675; 10,200 | 2,799; **16,000** |
| `real-peak` at 1.5 million: delivery p50 | 32 / 34 / 52 | 32 / 35 / 37 |
| p99 | 67 / 70 / 444 | 190 / 94 / 195 |
| thousand records a server CPU-second | 122 / 123 / 118 | **107 / 105 / 106** |

They double the packets between nodes, the syncs and the frames of acks. The model's limit was its links, whose bursts they halve. Ours is the loop, and much of that is paid for each packet and wake-up.
They may still win where links are nearly full and loops are not, which we could not test.

Two early results were wrong. The first had a median 5 ms better, because writes that were read as an interval began went at once, whatever their shift: it was only an interval of half the length.
In the second, 18 equal partitions began on the edges of 36 stripes, so the shifts were uneven.
