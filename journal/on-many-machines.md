# On 221 machines, beside the floor

[The last real day](the-real-day-again.md) waited 87 ms at night and 112 at the peak, and we could not say how much of that was ours. This has what we made of the runs that followed. [Later ones](on-238-machines.md) answer most of its questions.
All are single runs of `93eb01d` on two-core virtual machines. Their clocks drift by up to 14 parts in a million, so a script kept them within about a millisecond.

On 132 servers with 500 pools, the day's reshard wait was 147 ms, and writes resumed 1.1 s after a power loss in mid-split. At a p99 of 100 ms, each of 96 servers carried 25,000 records a second, and each of six 40,000 to 60,000.

## Where the milliseconds are

We wrote [the floor](../crates/bench/examples/floor/main.rs), and first compared it on five quiet servers, forced into two cells by a build with `hop_cost` 0. Delivery p50 / p99, in ms:

| five servers | tidelog | the floor |
|---|---|---|
| one partition, 126 readers, 12,500 records/s, as at night | 25 / 36 | 22 / 34 |
| the same, with clocks up to 6 ms apart | 24 / 36 | 23 / 38 |
| ten partitions, 100,000 a second, as at the peak | 26 / 37 | 22 / 35 |
| the same, with a loop that never sleeps through a step | 26 / 37 | |
| the same, with `--batch-interval 8ms` | 16 / 25 | |
| 1,900 connections that linger 200 ms | 129 / 231 | 119 / 221 |

So there our code costs 2 to 4 ms, or 10 with many connections, and the rest is the interval and the hops. On 132 servers the floor was 31 / 79 ms at night and 32 / 81 at the peak, and tidelog 37 / 94 and 40 / 124.
About 45 ms of the p99 is therefore due to the machines and their number. A record passes through six of them, and an eighth of all lost over a tenth of their time to neighbours. The p99 was also about 25 ms higher every other second, and we do not know why.

**The 43 ms between the floor and us at the peak are not explained.** That run had a power loss and the floor did not, but a peak without one had 113 ms. The floor's load is perfectly even, and it does no storage work but the sync.
No node was quarantined in that run, though some lost 40% of their time. The ramp also had one stall of 1.5 s, with no fault.

We left the interval at 16 ms. Half of it would buy 12 ms for a quarter more CPU, which the 132 did not have. We did not try it on them.

## 50,000 connections

| | `linger` | machines | quarantines | p99 on the ramp, at the peak, in the evening | the longest that a reshard held its range |
|---|---|---|---|---|---|
| first | 200 ms | any 132 + 88 | 58 | 0.96, 6.5, 8.3 s | 1.0 s, with the power loss |
| second | 500 ms | the quietest 132 + 77 | 15 | 0.57, 1.9, 0.88 s | 1.2 s, with the power loss |
| third, with larger buffers | 200 ms | the same | 95 | 1.6, 5.5, 6.3 s | 1.6 s, with the power loss |
| fourth, the peak alone for 30 s, with larger buffers | 500 ms | the same | not counted | 0.59 s at the peak | |

The last column is from the leaders' logs, over 2,460 reshards. It bears out that [no merge holds its range for long](late-gateways.md).

**The benchmark's buffers.** In the second run a backlog drained at a constant 10,500 records a second, 45 s late, through a night in which the cluster was idle. The busiest key has about 2,700 records a second at the peak, and the benchmark
gives each of 50,000 pools 256 KiB. That is less than one linger's worth, and one full pool holds up all of its worker's. The last two runs divided the 2 GiB among one worker's pools instead of all.
That change is not in the repository, since on one machine it would multiply the limit by the workers. A field in the workload would be right.

**At 200 ms the cluster is simply full,** with larger buffers too, which we had guessed would cure it. A server took in 33,000 segments a second and was 81% busy, of which tidelog had 19 points.
The floor still held 303 ms on such machines. We suspect the quarantine: it took out node after node, and each left the others fuller. Its guard for a full cluster looks at how busy the loops are, and here it is the
kernel and the tunnel that are full. That is the first thing to change. Also, a pool whose window has shrunk counts its unsent queues among the acks that it awaits, so each of its round trips takes the whole 150 ms.

## 96 against 6

| records/s for each of 96 | 10,000 | 15,000 | 20,000 | 25,000 | 30,000 | 35,000 |
|---|---|---|---|---|---|---|
| p50 / p99, ms | 29 / 65 | 33 / 80 | 34 / 88 | 36 / 98 | 41 / 121 | 49 / 128 |

An earlier version [had no rate at all](a-hundred-machines.md) under 100 ms, and took seconds at 30,000. The quietest six had 50, 66, 82 and 291 ms at 30,000, 45,000, 60,000 and 75,000 each. Their limit seems to be the tunnel's one thread.
Sets of six that were offered twice what they could carry reported stalls of up to 28 s, without errors.

Before these runs we made seeds name each node first in turn (`c36e78d`). By chance alone, the busiest of 96 entry nodes would have twice its share of eight pools. We did not time that change by itself.

## Losing a zone

180 servers at 1.2 million a second did not notice much. 132 at 3 million had their writes back in 2 s, and began to fall behind when all 256 partitions rolled at once, 15 s later. Three of those rolls held their ranges for 2.5 s. The p99 reached 14 s, and the longest stall 28 s.
Rolls and copies for repair give no way to a cluster that is nearly full. The run fails its limit of 5 s.

## On one machine

The only idle machine that we got had a crowded host, which kept its processors waiting for 450 to 820 s in runs of two or three minutes.

| `scripts/spread 96` | delivery p50 / p99 |
|---|---|
| before and after `4ecf6f1`, four runs | 1.5 to 13 s / 8 to 26 s |
| with the nodes' folders in memory | 32 / 209 ms, at 2,739 segments a second |
| the floor, on the disk | 77 / 204 ms |

The 96 nodes write about 400 MB/s to one disk, so that day it was the limit. **The aim of 50 ms stays missed.**

`thousand-nodes.toml --rate-scale 0.1` had no errors there, and took 19 cores at its peak. On 200 nodes with that load, a record cost 53 TCP segments and 88 context switches. The run still failed: one range stalled for 33 s, until the killed nodes came back.
The times fit its second kill having taken a partition's majority, which copysets make likely in about one run of four. The benchmark allows for that, but dated the outage from the last kill and not from the first that caused it. That is mended (`b80b04a`).
We had not kept the report, and have not run it again.
