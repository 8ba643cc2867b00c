# The write path: move batches, not records

## The problem

The real day is 3 million readings a second from 50,000 gateways, over 256 partitions. A gateway sends 60 a second, so its batch for
one partition is one record. All that was meant to be paid once for a batch was paid for each record: a session to find, a request to route,
a caller to serialise, a lookup on three replicas, and an ack with a frame of its own. In earlier measurements a record cost the servers 3 µs and
the clients 7, and the generator fell behind at 1.5 million a second.

Figures here are from `workloads/peak.toml`, the real day's busiest 8 s. *A quarter* is that with a quarter of every count, on one 8-core virtual
machine, which is where we profiled. Its speed varied by a fifth from run to run, and its p99 by far more.

## Who a record's number belongs to

| option | why, or why not |
|---|---|
| a sequence for each producer and partition, [as it was](deduplication.md) (up to `a92b2cb`) | 3.4 million sessions at rest, 110 MB of them. Finding one missed the cache about four times, on the way out and again with the ack |
| a sequence for each *connection* | 500 identities in place of 50,000. It would flatter the benchmark, and do nothing for real gateways. Not built |
| no lookup for a first attempt, and a retry fences the path that the original took | an original can arrive after its retry, so every entry node's every path needs a fence, in sealed files too. The table is still needed for the retry. Not built |
| **one rising number for each producer** (`d802499`) | nothing is kept of a session without records |

A queue now starts its numbers above all that its producer has used, and each batch says how many numbers just below it are still unsettled. A leader
refuses a gap only among those. The rules behind P1 are unchanged: a record keeps its number while it is in doubt, and only a sealed parent says that
it is not stored. The producer's thousand storms and the simulator passed as they were.

The log used to name each producer by its 16-byte id, beside a record of 62 bytes. It now gives the producer's row in the table, in 2 bytes, so followers
hash nothing.

## How batches are relayed and acknowledged

1. **One request and one ack for each batch** (`d802499`).
2. **In bulk** (`ecf051b`). The entry node copies each batch, still encoded, to the end of its partition's buffer. That is routed as one request. The leader
   answers it once, and each client gets one frame of acks. The entry node remembers nothing: each batch carries its connection there and back, which costs a few bytes and
   saves a table with timeouts.

Three alternating runs on an idle 32-core machine, at 1.5 million records a second. The second column, `0f99fa5`, also has the client's changes below and a cheaper checker.

| | one by one | in bulk |
|---|---|---|
| delivery p99 | 518, 270, 885 ms | 91, 58, 71 ms |
| ack p99 | 541, 293, 905 ms | 111, 71, 86 ms |
| records a server CPU-second | 104,500, 104,400, 102,300 | 103,000, 120,100, 105,400 |
| network bytes a saved byte | 12.0 | 10.5 |

The first was saturated, and so made larger entries by itself. That the second was hardly cheaper was a surprise, and had [a cause of its own](late-bursts.md). At the full rate the
second saved 2.7 to 2.9 million a second, at 181,000 to 199,000 records a CPU-second, but with waits of 0.4 to 2.4 s.

## The client

With the protocol out of the way, a record still cost the producers 2.6 µs on a quarter, and the profile was all cache misses, one after another: the producer, its routes, its
queue, the record. So records now wait in one list until the pool is about to send. They are placed 32 at a time, with prefetches, and sent while they are still in the cache. Acks are
taken the same way. That, and no turn of the pool for a submission that changes nothing, made it 1.8 µs, generator included (`c6c5cc5`, one run each).

The prefetch takes one line of `unsafe`. We later moved a producer's cold fields out of line, reused small buffers, and gave leaders a cache of rows that can be prefetched. Each
answered a line of the profile, but **none was timed alone**.

A pool used to send in every turn, which was every millisecond. It now sends four times in a round trip, and at least every 5 ms, while anything is in flight. That adds up to 5 ms to a record's
wait, and to its ack. With nothing in flight it sends at once, so a caller that awaits each record pays nothing. Twice in a round trip and 8 ms gave the same CPU and p99 in one run.

## Tried, and left out

| | result |
|---|---|
| huge pages, three alternating runs on a quarter | server CPU 20.3, 20.3, 21.7 s against 18.9, 20.4, 20.5, and 50 MB more for each node. We had expected a fifth off |
| a batch interval of 20 or 24 ms, at 300,000 full-size records a second (one run each) | 44,600 and 50,700 records a CPU-second against 40,200. But the reshard wait was 47 and 55 ms against 39, which leaves no slack |
| an interval of 12 ms, at 1.5 million | p99 87 ms. The fixed costs grew, and the machine was full |
| one writer thread, not four | no difference that one run could show |

## What it cost the ordinary day

At a tenth of the real rate, `622f689` is no cheaper than `f1b8aec`, and waits about 3 ms longer ([three alternating runs](earlier-runs.md#the-write-path-in-bulk)). We had expected a quarter less CPU. Pacing would account for
the wait. Other changes of the same time cost CPU: [writing once](shared-files.md) took 0.6 of a core at three times that rate, and [members' probes](lifelines.md) may be why the night takes a tenth more. None of that has been measured apart.
The next things to try are pacing that ends just before the entry node reads, and fewer probes.

## The second profile

`peak.toml` on the 32-core machine, in cores, at `49fdb4a`. It held 2 million records a second for its 8 s, with a p99 of 46 ms.

| | 150,000 a second, full-size | 2 million, small |
|---|---|---|
| the nodes' loops | 2.5, of which the kernel 0.9 | 7.0, of which the kernel 1.5 |
| their sends to clients, nearly all in the kernel | 1.2 | 2.1 |
| their disk threads | 0.6 | 2.3 |
| producers | 1.6 | 6.3 |
| consumers, with the checker | 2.0 | 4.5 |

No function took over 4%. The lines at the top were nearly all cache misses, and more often stores than loads: a store to a cold line holds up every store behind it.

| change | what it answered |
|---|---|
| acks stay encoded from the leader to the client (`0b21b1d`) | each was a 72-byte value, encoded and decoded twice: 1.0 core |
| a search of a producer's routes starts from a guess | eight misses in a row, in a map that few producers share: 0.65 |
| one buffer for all of a partition's pages, and prefetches for stores (also `5b389a1`) | about 1 core between them |

Three alternating runs on a quarter, in records a server CPU-second:

| | before | after |
|---|---|---|
| `0b21b1d`, at 510,000 a second | 187,700, 189,100, 192,300 | 202,800, 205,100, 198,100 |
| `5b389a1`, at 750,000 | 249,900, 246,800, 248,500 | 258,600, 259,100, 259,100 |
| link-time optimisation of the whole program. Not kept: it took 7 minutes to build | 202,800, 205,100, 198,100 | 203,400, 203,100, 219,200 |
| CUBIC in place of BBR on clients' connections, at 37,500. Kept, though it is within the noise | 29,100, 28,300, 27,800 | 29,800, 28,100, 31,100 |

A quarter of the real rate then ran on 8 cores with a p99 of 48 to 58 ms, and left a third of them idle. The whole does not scale from that, as the last paragraph here says.
At a tenth of the rate, [none of it shows](../docs/performance.md#a-fleets-day).

We did not build pacing that ends just before the entry node reads. It would save two thirds of the producers' packets, but about 5% of the servers' time, and a send that came late would wait a whole interval.

## What is left

On the 32-core machine, the servers and the generator each take about 6.5 cores at 300,000 records a second, 9 at 1 million and 10.4 at 1.5 million. The slope puts 3 million at 29 cores between them, which
is what a saturated run shows. **So 3 million a second at 50 ms is missed.** The fixed part is about 430,000 TCP segments a second: 2,800 subscriptions and 500 clients, each served in every interval. A record's own
cost is no longer the larger part.

On these virtual machines the disk comes first. Three copies of the real rate are 790 MB/s even with small values, and it [sustains 400](bugs/a-lagging-follower-could-not-lead.md#the-trigger-was-the-disk).
A small record's stored hash is 13% of it, and would be the first thing to take out.

A wrong guess: we took the quarter times four for the whole, which gave 19 cores. The same work costs about 1.5 times as much when all 32 are busy. We think that they share physical cores, but could not see that from inside.

## It was the disk

We had put the miss down to the processor too, from the slope above. At `6a6eedd` we played the real day up to the end of its peak with the nodes' folders in memory. One run on an idle machine:

| | records a second | reshard wait p99 | delivery and ack p99 at the peak | cores: servers, generator |
|---|---|---|---|---|
| on the disk, the whole day | 1.5 million | 38 ms | 39, 44 ms | 8.6, 8.6 |
| in memory | **3 million** | **37 ms** | 36, 41 ms | 11.2, 11.3 |

So the slope was wrong, or the disk's waits cost processor time as well. A sync costs nothing in memory, so this does not show that a fast disk would pass. It shows that nothing else is in the way.
What is left is bytes: a small record's stored hash is a tenth of them, and the snapshots of producers' tables about as much.
