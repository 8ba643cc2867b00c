# Pipes, and connections that have gone cold

## The problem

With Kafka's own clients the aims were 3 times Apache Kafka's rate on `fleet-16`, 10 on `fleet-256`, 0.8 in bulk and 1 in bulk with compressed readings. **All four are still missed.**

[The last attempt](the-kafka-ports-cost.md) left a p99 of 54 to 61 ms at 30,000 records a second, and we suspected the nodes' batching schedule. That was wrong. A node sees its port as a handful of clients, and so uses no interval.
`96e490c5` in fact holds 55,000 a second.

A delivery waits for two timers: up to 8 ms in the slot writer, and the consumer's own 10 ms. It also crosses about twenty threads or tasks, nine of them to [confirm the fetch's ends](bugs/a-slot-ended-before-saved-records.md).
In a profile at 50,000 a second the port's own code had 42% of the nodes' time and its system calls 21%. No function had over 4%, and the hottest were those that first touch a connection's memory.

## What changed

| change | share of the nodes' samples, before and after |
|---|---|
| A connection's rare waits stay in another task. Its futures are smaller, and are prefetched with its state. A batch that only joins others does not wake the writer. There are fewer allocations and readings of the clock | the port's own code, for each sample in its system calls: 2.0, then 1.2 |
| Producers' rows are prefetched, by the leader and when an entry is applied | lookups 3.5%, then 0.7% |
| Consumers' connections and readers have threads of their own | see the switches below |
| Requests, frames and fetched runs are allocated once and written in place. zstd is unpacked in one pass | not measured by itself |
| The port reaches its own node through a *pipe*, which hands buffers over | within the noise. It also saves a descriptor pair for each reader, and TLS in a secured cluster, which we did not time |

Those profiles are from a busy machine, and the earlier one is of a build some commits older. These are three alternating runs on a 32-core virtual machine, with three nodes on two cores each, trials of 3 s and floods of 4 s. Kafka ran once in between, and its bulk is the best of three.

| thousands of records a second | `96e490c5` | `649d6078` | Kafka 4.4.0 | ratio | aim |
|---|---|---|---|---|---|
| `fleet-16` | 55 / 55 / 73 | 77 / 73 / 81 | 32 | 2.4 | 3 |
| `fleet-256` | 49, in one run | 49 / 49 / 69 | 11.8 | 4.2 | 10 |
| `bulk-16` | 1,211 / 1,565 / 1,766 | 1,668 / 1,550 / 1,577 | 2,609 | 0.60 | 0.8 |
| `readings-16` | 1,285 / 1,169 / 1,415 | 1,191 / 1,284 / 1,356 | 4,230 | 0.30 | 1 |

Only the first row is a gain that shows through the noise, and the later commit has others' work too. The last pair had the quietest host: there it was 12%, and 8% less CPU at the same rate.
Kafka has had [34,000 to 40,000](beside-kafka.md) on `fleet-16` with a longer warm-up, which would make the ratio 2.0.

**Bulk counts acknowledged records, which flatters tidelog.** Its consumers read only 0.7 to 1.2 million a second meanwhile, with either build, and caught up afterwards. Kafka's kept up.

## What we tried and left out

Each was a switch in one build, run once on `fleet-16` at 60,000 a second. The host withheld 470 CPU-seconds from these runs, so only a large gain could have shown.

| | delivery p50 / p99, ms |
|---|---|
| reading from the node's own replica, and not the leader; twice. The rows below have this too | 28 / 63, 25 / 46 |
| consumers among the producers' threads | 32 / 114 |
| no prefetch of a connection | 34 / 68 |
| a time slice of 20 ms for the producers' threads, so that the loop preempts them | 55 / 120 |
| a runtime for each thread, with no work stealing | 52 / 94 |
| one thread for all producers | 49 / 187 |
| all nodes' writers sending at the same times by the wall clock | 35 / 69 |
| batches gathering for 12 ms | 47 / 124 |
| a fetch taking its records early, by the time that its ends last took | 35 / 77 |
| **reading from the leader, as we kept it** | **21 / 36** |
| the same, over TCP in place of the pipe | 48 / 141 |

**A wrong first pipe.** It gave the loop one whole frame in each turn, however small that turn's budget was. In a flood, consumers then read half as much as over TCP. We think that records were queueing in the links, where each fetch's question about its ends waits behind them.
A pipe now saves its slices up until they cover the frame.

## What is left, and the floor

At 84,000 records a second a record takes 62 µs, and the nodes get 5.2 of their six cores.

| | µs |
|---|---|
| the port's system calls: a read, a write and their events for each request | 19 |
| the port's own code | 23 |
| the loops, of which producers' rows are about 3 | 16 |
| the disk's threads | 4 |

A p99 of 50 ms holds up to about 4.8 cores. So 96,000 a second, which is three times Kafka here, allows 50 µs, and 118,000 on `fleet-256` allows 41. The first needs the port's own code halved again.
That would take a plain loop over sockets in place of a task for each connection. `fleet-256` misses its limit with only four cores busy. We did not trace that. Its half a million rows are all made during the search, and a table grows by copying.

In bulk, native producers reach 1.8 to 2.3 million a second on these cores, which is itself only 0.7 to 0.9 of Kafka. The port's threads are a quarter of the nodes' time, reads of lagging consumers from disk 13%, and the leader's SHA-256 of each batch 5%.

Kafka stores a compressed batch as it came, and sends it on so. tidelog unpacks it (10%), packs a block (11%), unpacks that, and sends plain records. Only keeping the producer's bytes could match that, and it is not built.
The block format has a verbatim codec for it, but leaders would still have to unpack each batch to check it, and nodes to serve native readers.
