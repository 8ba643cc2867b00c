# On 238 machines: a longer interval, and the real day met

[The runs on 221 machines](on-many-machines.md) missed most of their aims, and left two things unexplained. We [mended the quarantine and repair](full-clusters.md) on 16 and 18 servers, and then ran everything again.
[The last section](#what-was-measured) has the results. All are single runs of `24277a6` on two-core virtual machines, with clocks kept within a millisecond or so.
Those on over 100 nodes had their batch interval set to the 24 ms that `81425c0` then made their default. The six had an interval that could stretch to 24 ms, which has since been removed.

## The interval

At 23,000 records a second each, 18 servers were 37% busy and waited 24 / 42 ms, where the floor had 23 / 45. At the same rate each, 132 had been 71% busy, and so had their floor. So the size itself was filling them.
A node of 180 has 25 peers, and a step of 3.2 ms in which to send to half of them. What is late goes in the next step, in packets of its own, which makes more things late.

| the same 180 servers, 3 million records a second | delivery p50 / p99 | ack p50 / p99 | median server | segments in, a second |
|---|---|---|---|---|
| 16 ms | 39 / 110 ms | 63 / 139 ms | 65% busy | 17,900 |
| **24 ms** | 40 / 90 ms | 81 / 130 ms | 53% | 12,800 |

We had guessed the other way, and regretted having no CPU to spare for 8 ms. We did not get to try 32.

On 96 servers the two were level up to 30,000 records a second each (82 against 79 ms). At 35,000 the longer was better (105 against 85), and at 45,000 both were full (240 against 1,655). Its median was about 6 ms longer.
So clusters of over 100 nodes take 24 ms. That is one more threshold, and by size. Nothing existing could do it: all nodes must agree on the interval, and the size is the one thing that they all know.
The price is an ack that takes 18 ms longer at the median. In the simulator, 300 and 1,000 nodes send 1.70 and 2.71 packets a record, where they had sent 2.30 and 3.35.

The gap to the floor at the peak was 43 ms, and is now 20 (86 against 66). At night it is 3. The floor still has even load, one pair of followers for each leader, and no reshards. We have not split the 20 among those.

## Every other second

The p99 had been 25 ms higher in every other second, and we searched our code for a job with a period of 2 s. Then we counted segments on machines that ran nothing of ours.
The tunnel between them sends about ten for each peer in every 2 s, in one or two bursts at a fixed moment: 360 among 37 machines, and 2,500 among 250. A burst of that size is some tens of milliseconds of a core.

So it is very likely the test network's, though we could not switch that off to prove it. At 16 ms, odd and even seconds had 106 and 116 ms. At 24 ms they did not differ.

## 50,000 connections

The p99 at the peak went from 5.5 s to 254 ms, and no node was quarantined. Five things had changed, and we have not timed them apart:

- 153 servers and 84 load machines, against 132 and 77. The 77 had been 87% busy, and so were part of the limit;
- the interval;
- the quarantine, which [on 16 servers](full-clusters.md#quarantine) was the difference between falling behind and catching up;
- `fleet.buffer_bytes = 4_000_000`, so that the busiest gateway has a window of more than one linger;
- a pool no longer asks the node to wait for acks of queues that it has not sent.

The floor had 285 ms, which is more than we did. Programs were being copied to the machines during its 8 s, so that is not a gain.

**Not built: acks that ride with the next send's.** A send costs four packets: the records, the acks, and TCP's acknowledgement of each. TCP waits only 40 ms for a ride, so with a linger of 200 ms one of the four can be saved at most.
By our counts that is an eighth of a server's segments, for 150 ms more on every ack.

## 96 against 6

The share fell, from 42 to 62% to 33 to 50%. The 96 gained a fifth, and the six gained half or more. Nearly every record among 96 crosses a relay, each node has 18 peers and not 5, and a record meets six machines of
which any may be a noisy one. We tried the longer interval, above. Nothing that we know of would get to 70% on machines whose cost is packets.

## 1,000 nodes lose a zone

Last, we put five nodes on each of 200 machines, with 1,024 partitions and 300,000 records a second, and cut off a third. There were no errors, but **the run failed its limit of 5 s:** the longest stall was 22 s,
one record waited 34 s, and the p99 of most seconds stayed between 2 and 6.6 s for the 35 s that were left. [An earlier version](a-thousand-nodes.md) had passed at a tenth of the rate, with ten clients.

The machines were 81% busy before the loss. After it each node dialled 130 times a second, which is what a node would that kept trying all 333 that were gone. Among 132 it had been all 44, and harmless.
By our reading of [`cuts.rs`](../crates/node/src/routing/cuts.rs), a node that has lost a relay checks that cell five nodes at a time, together with the replicas of every partition that it is asked for meanwhile. With cells of 32 that
takes seconds, and the dials grow with the square of the cluster. The next thing to try is to give a cell up after its first six relays, and go by another replica's. We had no machines left to see that work, so it is not built.

## On one machine

**Why 96 nodes write 400 MB/s** for 384,000 records a second: it is not padding. The records are 77 MB/s, and three replicas with their indexes write 4.3 bytes for each. One disk stands in for 96.

**`stutter.toml`** ran six times on eight shared cores. Its last 15 s had a p99 of 118, 37, 58, 39, 35 and 51 ms, so it passed three times. The first had 138 ms before its fault began.
We kept the logs of the last three, and each quarantined three nodes and let none back.

**Connections with no linger.** With 4,700 of them and 28,000 records a second on each of three nodes, a node's loop was 80 to 90% busy. A third of that was reading and writing sockets, and no other part stood out.
`day-unpooled.toml` asks 33,000 of each loop, which is about all that one can do. So near the limit the machine's neighbours decide: twelve runs on eight shared cores had a p99 of anything from 33 to 293 ms.

**On an idle 32-core machine,** one run each of `6a6eedd`, with no errors:

| | aim | |
|---|---|---|
| `scripts/spread 96`, with the nodes' folders in memory: delivery p99; segments a second from each node | 50 ms; 3,500 | 33 ms; 2,561, and at most 3,341. It was not run again on the one disk |
| `stutter.toml`: delivery p99 before, while adapting, and after | 50 ms after | 33, 45 and 33 ms |
| `thousand-nodes.toml --rate-scale 0.1` | its limits | met. The longest stall was 1.3 s |
| `day-unpooled.toml`: reshard wait p99 | 50 ms | 44 ms |

## What was measured

There were 238 virtual machines with two cores and 8 GB, about 2 ms apart. Their traffic went through a tunnel on those same cores, which is slower than a real network.
Processors differ by up to a factor of two, and neighbours took up to half of some. Each figure is one run. No run lost, doubled or reordered a record.

Waits are from sending to delivery, as p50 / p99. *The floor* is [a program that only passes the same packets](../docs/internals/benchmarking.md#the-floor), on the same machines for 6 to 10 s.
Measure your own with [these commands](../docs/internals/benchmarking.md#on-several-machines).

### The real day

`day.toml --rate-scale 10` is the real 40 to 600 MB/s, and 263 million records. At the peak, a parent's leader was frozen in mid-split, and then lost its power.

| | 500 pools | 50,000 connections, `linger` 200 ms | aim |
|---|---|---|---|
| servers, and machines for the load | 162 and 50, with the 25 noisiest left out | any 153 and 84 | 200 servers at most |
| night | 36 / 61 ms | 85 / 249 ms | |
| the floor at night | 33 / 58 ms | | |
| peak | 38 / 86 ms | 141 / **254** ms | within 100 ms of the `linger` |
| the floor at the peak | 34 / 66 ms | 147 / 285 ms | |
| reshard wait p99 | **93 ms** | 283 ms | under 100 ms with pools, and 50 is the goal |
| the longest stall, at the fault | 1.0 s | 1.3 s | 2 s |
| the longest wait of any record | 1.5 s | 2.0 s | |
| the median server at the peak | 52% busy | 61% busy | |

All that was offered was saved. **The goal of 50 ms is missed,** and on these machines it is under the floor.

### The highest rate at a p99 of 100 ms

`scale-out.toml`, with eight pools and 20 readers for each server. The rate rose in steps of 15,000 for each of six, and of 5,000 for each of 96, so a figure may be that much too low.

| servers | records/s for each | its p99 | the next step | the floor's p99 |
|---|---|---|---|---|
| any 6, four sets side by side | **60,000, 75,000, 90,000, 90,000** | 60 to 96 ms | 128 to 496 ms | 41 to 57 ms at 90,000 |
| any 96 | **30,000** | 82 ms | 105 ms | 61 ms at 35,000 |
| the same, with `--batch-interval 24ms` | 35,000 | 85 ms | 156 ms | |

We wanted 96 to carry 70% as much for each machine as six do. **That is missed:** it is 33 to 50%, or 39 to 58% with the longer interval.

### Losing a zone

`lost-zone-at-peak.toml`. A third of the servers were cut off for good.

| servers | records/s | before | the 25 s around the loss | the 30 s after, while files are copied | the longest stall |
|---|---|---|---|---|---|
| 132 | 3,000,000 | 34 / 60 ms | 40 / 1,221 ms | 45 / 132 ms | 2.5 s |
| 180 | 3,000,000 | 37 / 74 ms | 40 / 963 ms | 40 / 90 ms | 1.3 s |
| 213, and 25 machines for the load | 1,200,000 | 38 / 66 ms | 40 / 782 ms | 39 / 71 ms | 1.1 s |
| 1,000 nodes, five to a machine | 300,000 | 58 / 132 ms | 139 ms / **5.2 s** | 350 ms / **6.5 s** | **22 s** |

In each, every partition rolled away from the lost zone. We could not pay for more than 238 machines.

**The 1,000 nodes missed the limit of 5 s.** Their machines were 81% busy before the loss, and then each node dialled hundreds of others to find out which were left.
