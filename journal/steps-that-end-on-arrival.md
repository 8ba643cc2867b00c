# Steps that end when their inputs have come

## The problem

`day.toml` saved 27,000 records a server CPU-second with a reshard wait of 42 to 44 ms. The aim was 60,000 at 40 ms. **The cost is still a miss:** see [the whole day](#the-whole-day).

Nearly all the cost is paid for each connection or replica in each batch interval, so the interval is the one large lever. [Stretching it](stretching-the-interval.md) had failed because the p99 was the interval plus 20 ms.
Every step had a fixed time on the wall clock, a pool paced its sends 5 ms apart, and most records just after a seal were redirected. So we first took time out of the rest, and then spent it on the interval.

Real runs are on idle 32-core virtual machines of two generations, which differ by about a tenth. They are single runs, and like ones differed by up to 8%. No record was lost, doubled or reordered in any.
*Night*, *ramp* and *peak* are 4 to 7 s of the day with all its clients, at 20,000, 147,000 and 290,000 records a second. The ramp splits partitions at the day's own pace.

## The design

- **A shared clock.** Each node moves its own forward to the highest reading that it hears. We first thought of pulses ("my next interval starts in so long"), but each would be late by the receiver's current turn. The highest of many readings is late only by the quickest message.
- **Bursts have ends.** A node promises its next burst to each peer that had something in five of the last eight, and ends it even if it is empty. A step is over when all promised bursts are.
- **One write to the log in an interval,** after the other leaders' entries have come. There were two or three, in a row.
- **Acks go when a node is owed no more,** and not at the next fixed step.
- **Records are applied once committed,** up to 16 entries before the replica's own sync. The log is told of the commit only afterwards, so nothing on disk changes.
- **Pools get a timetable** with their acks, and send a third and a sixth of an interval before the node reads, and then every millisecond. One send would need a margin that every record pays, or would cost a whole interval whenever its timer was late.
- **New routes ride with the acks** of a batch whose epoch is old. A push of its own at the seal would take 500 packets to save about 30 redirects. No batch is ever forwarded.
  Producers that share a pool share these for 10 s. One that has been silent for longer is still redirected.
- **The interval is 36 ms less the time to save its writes,** from 16 to 28 ms. A loop that is over 65% busy gets up to 24 ms whatever that time is.

## In the simulator

[`waits.rs`](../crates/sim/tests/waits.rs) has nine nodes and 4,000 records a second. *Apart* is a round trip of 1 to 5 ms.

| | delivery p99, ms | ack p99 | entries a second | packets a second | redirects |
|---|---|---|---|---|---|
| apart: before | 32 | 38 | 1,150 | 15,100 | |
| with clocks up to 40 ms out: before | 34 | 41 | 2,500 | 22,600 | |
| after | 36 | 37 | **800** | **11,900** | |
| with one disk 15 ms slower: before | 56 | 48 | 1,150 | 14,800 | |
| the new schedule alone | 56 | 47 | 1,050 | 14,700 | |
| and applying before the sync | **37** | 38 | 800 | 12,000 | |
| close together, with four splits: before | 30 | 34 | 1,260 | 15,100 | 880 |
| after | 33 | 33 | 840 | 10,800 | **14** |

**Delay, jitter and skew did not reproduce the 100 ms of separate machines.** Skew doubles the work and hardly adds to the wait. [Twelve real machines](twelve-machines.md) agreed: their tail came from full loops. The new schedule has yet to run on them.

## What each change gains

| the ramp | records a CPU-second | delivery p50 / p99, ms | ack p99 | reshard wait | TCP segments a second |
|---|---|---|---|---|---|
| before | 29,900 | 23 / 36 | 37 | 39 | 396,000 |
| after, held at 16 ms | 32,900 | 18 / 29 | 27 | 30 | 365,000 |
| with a budget of 34 ms | 37,900 | 23 / 38 | 34 | 37 | 294,000 |
| held at 28 ms | 44,400 | 27 / 44 | 41 | 44 | 246,000 |

With that budget the night went from 7,200 to 12,200 and the peak from 46,700 to 60,800. A budget of 37 ms gave a reshard wait of 39.9 on the slower machine, so we took 36.

| one switch | result |
|---|---|
| the log is written at once | twice the CPU on its thread, 3 to 5% more in all, and 0.7 ms later |
| pools ignore the timetable, on fleet-16 at 450,000 a second | 15% more server CPU and 28% more in the clients. The p99 was 48 ms against 40, with an interval 2 ms longer |
| a full loop gets no longer interval, on fleet-256 at 275,000 | 11% more CPU; p99 47 against 45, and 57 against 48 for acks |
| the same on fleet-16 at 550,000 | 10% more CPU, but a p99 of **45 against 60**. The threshold was 55% then, and we raised it |

| two cores a node | before: CPU-seconds; delivery and ack p99, ms | after |
|---|---|---|
| fleet-16 at 350,000 a second | 21.7; 42, 57 | 14.8; 43, 44 |
| at 450,000 | 23.9; 52, 71 | 17.4; 40, 41 |
| fleet-256 at 200,000 | 20.3; 39, 53 | 15.2; 42, 46 |
| at 275,000 | | 16.6; 45, 48 |

The later build there also has cheaper clients, worker threads and a heap in huge pages.

## What gained nothing

| on the ramp at 28 ms | |
|---|---|
| sleeping for 0.27 ms while several bursts are yet to come | 17.4 turns an interval against 18.2, and the same CPU. Removed |
| prefetching a replica when its first message comes, and its readers' connections before a push | within the noise. Removed |
| one writer thread in place of four | 2% less CPU, and 1.3 ms more wait, which is worth 3% |

## The whole day

Weighted as in the day, the pieces above give about 44,000 records a CPU-second. That is an estimate. Our one whole run had no errors, but its host withheld 2,200 CPU-seconds, and it had 22,800 with a reshard wait of 2.7 s. [Later runs](timing-the-day-and-its-faults.md) saved 31,700 to 37,700 records a CPU-second.

## Where the time goes, and the floor

On the ramp at 28 ms, these are the mean times into an interval: clients are read by 1.1 ms, the peers' writes are in by 2.7, their entries by 4.3, the log is synced by 6.3, the node's own entries are committed by 6.9, and its last ack comes at 9.2.
No step waits for a timer. Each is a loop's work and the wait for the slowest peer.

| one node in one interval | before, at 16 ms | after, at 28 ms |
|---|---|---|
| times that the loop is scheduled | 13 | 13 |
| the same for the log's thread | 12 | 7 |
| CPU, ms: the loop, writer threads, disk threads | 5.0, 2.6, 0.8 | 5.8, 2.9, 0.7 |

60,000 records a CPU-second is 2.25 cores over the day. A p99 of 40 ms allows about 24 ms, so 42 intervals a second.

| cores, estimated for the day's mean of 135,000 records a second | |
|---|---|
| about 2,000 pages and 450 frames of acks in an interval, at 9 µs in the kernel each | 0.93 |
| 450 reads of pools and 250 packets between nodes, at 6 and 17 µs | 0.29 |
| 6,200 heartbeats and lifelines' probes a second, at 25 µs | 0.15 |
| the disk's threads | 0.24 |
| **before any decision is made** | **1.6** |

That leaves 0.65 cores for the loops' own code, which takes about 1.5. Its profile is flat, and nearly all first touches of memory that has gone cold in 20 ms. Of all the nodes' time, the allocator had 5%, the table of connections 3%, copies 2%, and no other module 2%.
So the aim needs that code to cost under half as much, or fewer connections, or a p99 of about 50 ms.

## The price

- At night a delivery's p50 and p99 rose from 19 and 32 ms to 23 and 39. `--batch-interval 16ms` gives shorter waits than before, for about the old CPU.
- The interval is the same for all, so one node with slow acks, or with few clients, keeps the whole cluster at 16 ms.
- A follower whose disk stalls serves its readers for 16 more entries. At first that put off its saying that it was behind, and `a_reader_leaves_a_follower_whose_disk_stalls` failed. It now goes by what it has synced.
