# What a request through the Kafka port costs

With 2,000 franz-go producers that do not linger, nearly every request has one record. Three nodes on two cores each took 4.7 cores for 30,000 a second, and over two for 2,000.

## What the profile showed

- The slot writer sent a frame for nearly every request. A node sees it as one client, so it used no batch interval, and the loops ran as fast as they could at any rate.
- Each poll of a connection's task polled its three timers, the wait for a stop, and a channel between its reader and its answerer. That channel also woke the task once more for each request. All of those miss the cache.
- On two cores the port had one thread, and that was 84% busy at 55,000 a second.

## What changed

| change | by itself |
|---|---|
| A writer with many producers lets batches gather for up to 8 ms. Rare waits are polled only when woken. The channel is a plain queue | 3,970 and 4,130 records a CPU-second became 5,160 and 5,480, side by side on a busy machine at 15,000 a second. The three were not measured apart |
| [The heap's count and huge pages](the-heaps-cost.md) | nothing that showed through the noise there |
| A thread for each core, and four fewer allocations and clock readings for each request | not measured by itself |

We did not give the port's writer the node's own batch interval. That is 16 to 28 ms, and a fetch adds its own wait and a round to confirm the end.

The first two rows, on a quiet machine, in three alternating runs of three seconds at each rate:

| | before | after |
|---|---|---|
| cores at 30,000 a second | 4.6 / 4.7 / 4.9 | 3.1 / 3.2 / 3.2 |
| delivery p99 there, ms | 77 / 67 / 89 | 54 / 61 / 61 |
| the same at 55,000 | 240 / 233 / 319 | 57 / 262 / 87 |
| bulk, thousands of records a second | 1,325 / 1,449 / 1,418 | 1,532 / 1,379 / 1,423 |
| the same, with readings and zstd | 1,159 / 1,365 / 1,235 | **1,169 / 1,129 / 1,114** |

The last row may be a loss, and is not traced.

## What is left

At 55,000 a second a record takes 77 µs in all. The port's system calls are 19 of those, and are the floor: a read, a write and their events for each request. Its own code is 28, with no function over 2, and the loops and the log are 30.

In bulk, copies in the port are 7%, the leader's SHA-256 of each idempotent batch 5%, and the kernel 24% in the port and the loop. The hop from the port to its own node is perhaps half of that.
A transport within the process would save that part. Reaching Kafka's rate also takes passing batches through, unparsed. [The first has since been built.](pipes-and-cold-connections.md)
