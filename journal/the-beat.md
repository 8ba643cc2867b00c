# The beat: wait once

All figures are from an otherwise idle 32-core virtual machine, whose host was not always idle. They are single runs
unless said otherwise. The same setting varied by 5% in CPU while the host was quiet, and by 20% and half in p99 while it was
not. So small differences below mean little. [Performance](../docs/performance.md) has the alternating runs.

*Peak* is `day.toml`'s busiest moment on its own: nine nodes, 240 partitions, 300,000 records a second for 8 s, 2,000
readers, and 20 splits. Its producers start with stale routes, so its p99 is that of a redirected record. *Ramp* is 16 s of the
day's morning, from 80,000 to 155,000 a second, with autoscaling. *Night* is 20,000 a second.

## The problem

The [first version](first-version.md) did everything at once, and let batches form only where work queued. That is
self-balancing, and it balances at 100% of a core. At night, 20,000 records a second took seven cores. At the peak,
every step had a queue, and the reshard wait's p99 was 87 ms.

The profile was flat, and more than half of it was the kernel. With call graphs, `send` alone was 43% of the loop: about
10 µs a call on this machine, and there are 3,200 active connections. A turn of the loop cost about 120 µs however little it did.

## The idea

Each step could wait for company: the relay, the entry, the sync, the push. The waits would add up. Instead records wait
once. All nodes pass their clients' writes on at the same multiples of the wall clock, so every later step gets its work in one
burst and need not wait at all.

## First design: wait unread, in the socket

Its last commit is `86831df`.

| peak | records a CPU-second | delivery p50 / p99 | reshard wait p99 |
|---|---|---|---|
| at once (`--beat 0s`), two runs | 26,800, 27,300 | 29 / 88, 28 / 55 | 116, 58 |
| 12 ms beat; write on the beat and half way | 33,600 | 22 / 40 | 47 |
| the same, sleeping 0.5 ms between turns | 31,700 | 26 / 50 | 59 |
| the same, with one entry in flight | 32,600 | 22 / 40 | 50 |
| couriers; write when peers and disk fall quiet | 29,100 | 19 / 36 | 42 |
| couriers; gather for 30%; write only on the beat | 37,000 | 22 / 49 | 53 |
| the same at 16 ms, gathering for 20% | 40,100 | 28 / 58 | 67 |
| **10 ms; couriers; gather for 30%; write four times a period** | 32,800 | 16 / 37 | 40 |

- **Gathering.** After relaying, a node sleeps for a part of the period before it proposes anything. Otherwise its own few
  records make one entry, and those relayed to it make one or two more.
- **Couriers** are threads that make a burst's sends. They save no CPU. They take 3.5 ms out of the pipeline. On fleet-16 at
  250,000 records a second, on two cores a node, p99 was 38 ms with them and 78 without.

Nearly every cost is for each connection or partition in each beat, so the period is the one large lever. But it could not be
pulled. A record with a stale route was found out only on the beat, and its second try waited for the next. By our estimate one
record in seven is redirected during a ramp, so the p99 was two periods and more.

## Second design: wait in the node

A node now reads its clients twice a period, sends back at once whatever is for a partition that has ended, and holds the rest until
the beat. A range that is being resharded does not wait at all, and nor do its children for their first four beats. Pages go to
readers as soon as they are committed. The holding is in [`intake.rs`](../crates/node/src/batching/intake.rs), so the simulator runs it.

| | peak: records a CPU-second | delivery p99 | reshard wait p99 | night: records a CPU-second |
|---|---|---|---|---|
| first design, 10 ms (three runs) | 30,700 to 31,800 | 30 to 34 | 36 to 37 | 7,300 to 7,600 |
| first design, 16 ms, with other savings | 44,400 | 48 | 54 | |
| second, 12 ms | 34,200 | 35 | 35 | |
| second, 16 ms, four reads a period (three runs) | 37,100 to 38,600 | 37 to 40 | 37 to 38 | 8,300 |
| **second, 16 ms, two reads** | 38,400 | 39 | 40 | |
| second, 20 ms, four reads (two runs) | 39,300, 40,300 | 48, 46 | 48, 44 | 8,800 |
| second, 20 ms, two reads | 40,500 | 45 | 49 | 9,200 |

We chose 16 ms. At 20 there is no slack left under 50, and a noisy host needs some. Four reads were no better than two on the peak,
and cost 7% more on the ramp at 20 ms. Gathering for 14% of the period cost a tenth more CPU than 20%, and 28% only added to the wait.

### The offbeat is for the disk, too

A follower learns of a commit from the next append. So it finished a chunk, and began to write 256 KiB, at the very moment when it had
to sync. Chunks now wait for the offbeat, at 60% of the period. In two pairs of runs the peak's p99 went from 40 and 35 ms to 36 and 34.

At 16 ms, fleet-16's entries passed 64 KiB, and so were [written once](writing-once.md), which takes two syncs in a row. That is now done
only while 2 MiB are unsynced. At 255,000 records a second p99 fell from 94 ms to 59, and bulk-16 carried as much as before.

## Tried, and left out

| on the peak | server CPU | why not |
|---|---|---|
| Reno in place of the machine's BBR | 0 to 5% less | within the noise, and it is the operator's choice |
| clients that linger 5 ms | 5% less | 2 ms more wait for everybody. It is an option of the pool |
| huge pages | 4% less | 50 MB more for each node |
| receipts only once a period | 4% less | acknowledgements 8 ms later |
| a generator that naps, and so is woken less | 3% less | it would flatter us, and help no user |
| one courier, not four | the same | p99 3 ms worse |
| no couriers | the same | p99 11 ms worse |

## The price

A quiet cluster with many clients is slower: at night, delivery p50 went from 5 ms with no beat to 17, and p99 from 11 to 27. A node
with fewer than 40 active clients has no beat. Nodes whose clocks disagree by milliseconds make more and smaller entries.

Three nodes that are nearly full gain little from a long beat, since a burst then takes most of a period. Fleet-16 at 255,000 a second
had a p99 of 59 ms at 16 ms, and 48 at 10 ms for 8% more CPU.

## Wrong guesses

- We expected the beat to more than halve the peak's CPU, from a send of 6 µs and 4 µs of our own work for each record.
  They were 10 and 14. Over whole days the first design's peak cost 14% *more* than the first version's, which was saturated and so
  batched by itself.
- We took the tail for the disk's, then for the redirects'. On the peak alone it was the redirects. On the ramp it was
  [the disk after all](waves.md), which the short runs were too short to show.
- Writing at a lull looked like the natural moment. But a sync is a lull too, so it often fired early, and then everything
  waited for the next beat.
- Putting chunks off until the offbeat starved them, in a loop that was busy from one beat to the next.
  [A review found that.](bugs/what-a-second-review-found.md)

## What is left

At the peak, sends to clients are 2.2 of the 7.5 cores, and 2,700 subscriptions need one each in each beat. The loops take 4.1, spread
thinly over cache misses: copies 8%, allocation 5%, the producer table 6%. The disk's threads take the rest.
