# Stretching the batch interval

## The problem

`day.toml` saved 28,000 records a server CPU-second, and the aim was 45,000. Its reshard wait was 37 ms, under a limit of 50. **The aim is still missed.** We gained about a tenth for 9 ms, and [gave it back](#why-it-was-removed).

Most figures here are from shared 8-core virtual machines, whose hosts withheld up to three cores. *A third* is the day with three nodes and a third of every count.

## The budget

We counted what one node does in one interval of 16 ms, and when.

| | the night: nine nodes, 20,000 records a second | a third, in mid-ramp |
|---|---|---|
| sends to readers | 80 | 225 |
| sends of acks | 27 | 61 |
| other sends to clients: answers to heartbeats, probes and pings | 13 | 13 |
| sends to peers | 23 | 10 |
| reads of clients, and of peers | 45, 22 | 116, 10 |
| credit frames | under 0.1 | 0.1 |
| syncs | 2.2 | 2.9 |
| turns of the loop | 15 | 16 |
| TCP segments a second, and the share that are bare ACKs | 173,000, 38% | 136,000, 36% |
| cores: loops, writer threads, disk threads | 1.6, 0.6, 0.3 | 1.0, 0.55, 0.2 |

A send costs about 10 µs, and one for each reader and interval is the least that a push can take. At the peak on 32 cores, the loops take 4.2 of the 7.5 cores, and the writer threads 2.2. The loops'
profile is flat: each replica and connection is out of the cache whenever its turn comes, and no place that allocates takes 1%. So nothing large can be removed. It can only be done less often.

## Options

A fixed interval, one run each:

| | 16 ms | 24 ms | 32 ms |
|---|---|---|---|
| the night: server cores; delivery p99, ms | 2.50; 34 | 2.08; 46 | 1.83; 61 |
| a third in mid-ramp: cores; reshard wait p99 | 1.81; 39 | 1.46; 53 | 1.33; 67 |

The wait grew by 1.7 times what the interval did, since the steps grew with it. And a heavy load has no slack to spend. So the longer interval needs short steps, and must give way.

| | result |
|---|---|
| 28 ms, with each node deciding for itself from its own commits | a third of the day had 35,100 records a CPU-second, but p99s of 48 to 50 ms. In mid-ramp the nodes disagreed, and took 1.94 cores where 16 ms took 1.73. Not kept, and never committed |
| **24 ms, unless any node says that its commits are slow** (`24277a6`) | below |
| the same, with clients read twice and not three times | reshard wait 48 ms against 46, and no less CPU |
| the last read one step before the interval ends, not two | 47 and 54 ms, in noisy runs. It leaves a client 2.4 ms to send again |

A node times its own clients' writes. If over a quarter are not saved by the quiet step, it sends `NoSlack` to its peers, and all use 16 ms for a second (`slack.rs` in that commit).
That is a new threshold and a new message. Nothing that existed told all nodes the same thing about the time that commits take. The quiet step is at 12 ms when stretched and at 9.6 when not, which keeps it from flapping.

Three smaller changes came with it. Members' heartbeats ride with the writes, and share their packets and syncs. Acks wait for one packet to each entry node. And the loop wakes on time, where its timer was rounded up to a
millisecond, and is not woken by writer threads that it is not waiting for (`240b5df`). At 1.2 million records a second, where nothing is stretched, those took a fifth off the loops' context switches and **saved no CPU that we could measure**.

## Measured

A third of the day in 76 s, in alternating runs on two machines. No record was lost, doubled or reordered.

| | before | after |
|---|---|---|
| records a server CPU-second, on one | 32,100, 30,300, 27,400 | 36,400, 33,900, 32,800 |
| on the other | 36,300, 36,400, 28,000 | 37,700, 34,800, 28,400 |
| reshard wait p99, ms | 35, 36, 62; 35, 36, 47 | 44, 58, 46; 45, 44, 67 |
| ack p99 on the ramp, ms | 36, 37, 62; 36, 38, 49 | 47, 68, 47; 47, 46, 48 |
| the whole night: server cores | 2.46, 2.12, 2.42; 2.52, 2.28, 2.36 | 1.84, 1.84, 2.22; 1.94, 2.29, 1.86 |

The host's noise is as large as the gain: the one pair of undisturbed runs differs by 4%. The segments are steady, and fell by 12%.

One run of each on an idle 32-core machine:

| | before | after |
|---|---|---|
| the day in 83 s: records a CPU-second | | 32,500, or 30,400 with its phases weighed as in the whole day |
| its reshard wait p99, and its worst phase's delivery and ack p99, ms | | 44, 42, 45 |
| `peak.toml` at 0.4: cores; delivery and ack p99 | 9.2; 36, 40 | 9.3; 37, 40 |
| `fleet-16.toml` at 200,000 a second | 2.5; 27, 36 | 2.4; 36, 48 |
| at 275,000 | 3.0; 37, 46 | 3.3; 40, 50 |

There the day's peak has no slack, and runs as before, as does much of the evening. A fleet of producers with few readers gains little, and still waits longer.

## Why it was removed

The reshard wait is the number that matters, and this left 5 ms of slack under its limit where there had been 14. Two of six runs then missed the limit, against one of six. For that we had 4 to 10% of the CPU, where the aim
needed 60, and nothing at the peak, which is what a cluster is sized for. It also took a threshold, a message and a cluster version. The whole design is in `24277a6`, with its scenario in `4203b56`. The three smaller changes stay.

## Wrong guesses

- We expected a third off. At night most readers have no record in an interval, so a longer one saves few pushes.
- We suspected credit frames, and work for idle partitions. There are hardly any of the first, and none of the second showed in a profile.
- We had taken the tail for the commit's. Just after a seal nearly every record is redirected, and one that is read as an interval begins waits for the next. That, and a pool's pacing, are 9 ms of the reshard wait.

## What is left

These were reasoned about, and not built.

- **An entry node that sends a stale batch on to the child** would free 5 ms, and the redirects' packets. It changes the protocol behind P1.
- **Delaying readers' TCP ACKs** would halve them, but the kernel then sends the rest as the page arrives, which on one machine is in the node's time.
- **Stretching at the day's peak too** might give another tenth, with a reshard wait near 47 ms.
