# The beat: wait once, in the socket

All figures are from an otherwise idle 32-core virtual machine, whose host was not always idle. They are single runs
unless said otherwise, and the same setting varied by 20% in CPU and by half in p99. So small differences below mean
little. [Performance](../docs/performance.md) has the alternating runs.

*Peak* is `day.toml`'s busiest moment on its own: nine nodes, 240 partitions, 300,000 records a second for 8 s, 2,000
readers, and 20 splits. Its producers start with stale routes, so its p99 is that of a redirected record.

## The problem

The [first version](first-version.md) did everything at once, and let batches form only where work queued. That is
self-balancing, and it balances at 100% of a core. At night, 20,000 records a second took seven cores. At the peak,
every step had a queue, and the reshard wait's p99 was 87 ms.

The profile was flat, and more than half of it was the kernel. With call graphs, `send` alone was 43% of the loop: about
10 µs a call on this machine, and there are 3,200 active connections. A turn of the loop cost about 120 µs however little it did.

## The idea

Each step could wait for company: the relay, the entry, the sync, the push. The waits would add up. Instead records wait
once, unread, in their own sockets. All nodes read their clients at the same multiples of the wall clock, so every later
step gets its work in one burst and need not wait at all.

## What we tried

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

At 20,000 records a second, the chosen design at 12 ms did 7,900 records a CPU-second, against 2,800 without a beat.

"At once" is the first version, `0f45b46`, and remains as `--beat 0s`. The other rows were scratch builds.

- **Gathering.** After reading its clients a node relays, and sleeps for 30% of the period before it proposes anything.
  Otherwise its own few records make one entry, and those relayed to it make one or two more.
- **Couriers** are threads that make a burst's sends. They save no CPU, and cost a little. They take 3.5 ms out of the
  pipeline. On fleet-16 at 250,000 records a second, on two cores a node, p99 was 38 ms with them and 78 without.
- **Redirects skip the wait for a write.** Otherwise a stale route costs two more beats and not one.
- **A longer beat is cheaper,** but a reshard takes three or four of them, and the limit is 50 ms.

## The price

A quiet cluster with many clients is slower: at night, delivery p50 went from 5 ms to 13, and p99 from 11 to 19. A node with
fewer than 25 active clients has no beat. TLS connections are still written by the loop, so they get no help from couriers.
Nodes whose clocks disagree by milliseconds make more and smaller entries.

## Wrong guesses

- We expected the beat to more than halve the peak's CPU, from a send of 6 µs and 4 µs of our own work for each record.
  They were 10 and 14. It saved about a fifth on *peak*. Over whole days, in alternating runs, the peak phase cost 14% *more*
  than the first version's, which was saturated and so batched by itself. The gain is at night and on the ramps.
- We took the tail for the disk's. With the data in memory, p99 fell by only a tenth. It was redirects.
- Huge pages made no difference that we could see, and cost 50 MB a node.
- Writing at a lull looked like the natural moment. But a sync is a lull too, so it often fired early, and then everything
  waited for the next beat.

## What is left

A record still costs about 14 µs on the loop, spread thinly over cache misses: allocation 7%, copies 8%, the producer table
4%, and `raft`'s own copying of entries. Beyond that, only fewer sends will help.

Not built: partitions spread over several loops, and tails served by followers.
