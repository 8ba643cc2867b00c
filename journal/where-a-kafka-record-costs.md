# Where a record through the Kafka port costs

## The problem

The aim was to halve the nodes' work for a fleet that comes with Kafka's clients: 30 µs for a request of one record, where it took 67, and bulk consumers that keep up.
**It is missed.** The changes below take 2 to 4% off a profile, which no total could show. [The last attempt](pipes-and-cold-connections.md) has the figures beside Kafka, and they were not taken again.

All of this ran on three shared cores of a machine whose load average was over 100, with three nodes and the driver on them. Acks took up to seconds, and a record cost several times what it does on a quiet machine.
So only shares of a profile, and the simulator's times, mean anything.

## The driver measured another path

Its readings began with 17 binary bytes, so they were never [packed as rows](rows-on-the-write-path.md), and they had no `key_seq`. `-numbered` sends a fleet's. It also checks every record that it reads now.

## The roofline

| % of the nodes' samples, at f153ae9a | numbered readings, in zstd batches of 84 | requests of one record |
|---|---|---|
| the loops | 49 | 41 |
| the disk's threads and the workers | 13 | 6 |
| **the port's threads** | **38** | **53** |
| of those, the kernel | not apart | 21 |
| unpacking a producer's zstd | 3.2 | |
| checking and copying its records | 3.1 | 0.4 |
| cutting rows, and SHA-256 | 4.9 | 0.9 |
| opening parcels, and printing rows | 5.9 | 1.0 |
| dealing records to slots, writing Kafka's batch, and copying that into its frame | 1.6, 2.5 and 1.2 | 1.0 in all |

**So the port cannot halve the cost.** With none of its own code left, a request of one record would cost 0.68 of what it does. Its system calls took [19 µs on a quiet machine](pipes-and-cold-connections.md#what-is-left-and-the-floor), and the loops and the disk 20, which is already over 30.

A produced record must be unpacked, hashed and cut, and a fetched one printed and written out. Those are about half of the 22% that the port spends on records themselves. The copies in between, which we had suspected, are about a point each.
The rest is spent for each request, entry and turn. Records a CPU-second followed the size of the batches more than the build.

## What changed

Each is the share of the functions that it touches, in three alternating runs of two builds without LTO.

| change | load | before | after |
|---|---|---|---|
| The port's threads reuse the blocks that they have just freed, as the loop does | one record a request | 4.8 / 4.7 / 4.5 | 2.0 / 2.0 / 2.4 |
| | numbered | 3.3 / 3.2 / 3.1 | 1.6 / 1.6 / 1.6 |
| A batch is hashed on its connection's thread. This moves work, and saves none. The loop's part: | bulk, of noise | 2.2 / 2.0 / 3.5 | 0 |
| The writer's framing, under the lock for which all producers wait: | numbered | 4.4 / 6.0 / 5.2 | 4.0 / 3.6 / 3.5 |
| Room for a compressed batch is made once | numbered | 0.5 / 0.5 / 0.4 | 0 |
| A fetch's records are walked in one loop. Dealing and writing: | bulk, of noise | 8.6 / 7.5 / 6.2 | 4.9 / 5.9 / 5.2 |
| | numbered | 4.3 / 5.6 / 3.8 | 3.8 / 4.5 / 4.2 |

The last row shows no gain. The first may overstate one, since a cache miss that left the allocator can have moved to the block's first use: the port's threads kept their 49 to 52%.
A batch without rows now takes 24 bytes more on its way to the leader, as one with rows did. HTTP's threads reuse their blocks too, which was not timed.

With both builds running at once, at the same rates, the totals could not be told apart:

| records a CPU-second | before | after |
|---|---|---|
| one record a request | 4,050 / 3,980 / 4,230 | 3,900 / 4,170 / 4,250 |
| numbered | 54,100 / 57,200 / 49,400 | 62,000 / 49,600 / 61,000 |
| bulk, of noise | 77,200 / 89,300 / 83,100 | 82,400 / 78,200 / 71,700 |

## A fetch waits for the disk

**The wrong guess was that confirming a fetch's ends costs processor time.** It is under 1% in the port, and a leader's questions share rounds already. But it costs a wait, and a connection has one fetch at a time.
The question queued behind the batches that were gathering for the next entry. It is owed only what was committed when it was asked, so now it passes them.

These are the simulator's, for a question about one partition's end during a flood. They are in ms, to the next 20, as the median and the longest of a hundred.

| | before | it passes the leader's queue | and the link's lanes too |
|---|---|---|---|
| syncs of 100 ms, 2 MB a second | 200, 220 | **120, 200** | the same |
| the same, 48 MB a second | 220, 240 | **160, 220** | the same |
| disks of 6 MB a second, offered 24 | 160, 340 | **140, 280** | the same |
| links of 4 MB a second, offered 8 | 80, 2,020 | 20, 2,720 | 440, 1,520 |

The last column is one condition in `Lane::of`. It showed no gain, and was dropped.

**A whole sync is still left.** A follower holds every answer until its earlier writes are synced, and so too its answer to a round, which rests only on its term.
As a trial, `Group::send_ready` sent a `HeartbeatAck` that names a round at once. In the first row's load, **all of 60 questions then took under 20 ms,** against a median of 120. A first trial did that only in a steady group, and changed nothing.

It is not kept, and met no faults. The library takes each such answer for room in its window, and sends an empty append for it. So a slow follower would lose its brake, unless those answers go round the library.
This is the next thing to build, both for a light load's p99 and for consumers in a flood.

## Reasoned, and not built

| | why not |
|---|---|
| Give a consumer that is behind the ends that were confirmed for its last fetch | It would never wait. But the same answer brings the start that `DeleteRecords` has set, so deleted records could be served for a moment |
| Keep slices of a page, in place of copying its records to their slots | 1%, and a small slice would hold a large page that nothing counts |
| Send a fetch's batches without copying them into its frame | 1.2%, of which three quarters were page faults of a heap that was still growing |
| A quicker hash than SHA-256 | 1 to 2%, for a second form of every stored fingerprint |

## Each miss, in a release build

The profiles above were of builds [without LTO](what-the-generator-costs.md#the-build-was-the-gap), so we took them again. Each is one run, with three nodes on a core each and files in memory. The driver had one core, and filled it in the first three.
No new design was built for these. The limits are reasoned from Kafka's [earlier figures](pipes-and-cold-connections.md), on six cores.

| | µs a record | the loops, % | the port's threads | of those, the kernel | the disk's threads |
|---|--:|--:|--:|--:|--:|
| 500 clients, in batches of 1.25 | 75 | 46 | 44 | 13 | 11 |
| noise, in batches of 42 | 7.5 | 52 | 30 | 5 | 17 |
| readings, in zstd batches of 424 | 6.6 | 50 | 34 | 6 | 16 |
| 1,000 a second, fetched at once | 1,100 | 66 | 24 | 5 | 9 |

| aim | what it allows | the floor of this design | what would pass that floor |
|---|---|---|---|
| a request in 30 µs; `fleet-16` at 5 times Kafka | 30 µs | 39: the port's system calls, the loops and the disk | fewer system calls, as with `io_uring`, and a port with next to no code |
| `fleet-256` at 10 times | 41 µs | the same, which leaves the port 2 of its 23 | the same |
| `bulk-16` at 1.0 | 2.3 µs | 2.6 to 3.3, which is what native clients cost | not sorting records into blocks, which narrow readers need |
| the same with zstd, at 0.6 | 2.4 µs | the same. zstd is 23% of today's, and SHA-256 3% | keeping the producer's bytes, which was estimated at 0.45 |
| a light load's p99 of 5 ms | | two rounds to a majority, of which the second may wait for a sync | [answers that do not wait](#a-fetch-waits-for-the-disk) |

The light load's p50 was 1.4 ms to the ack and 1.7 to delivery, and its p99 5.9 and 6.9. So without a disk, the confirmation adds little to the wait. The ack's tail on this shared machine had most of it.

**Many consumers make a quiet topic dear.** Each fetch asks about every partition that it reads, and each question wakes a majority. In [the day's night](the-day-through-kafkas-clients.md), three nodes with four consumers took 1.2 cores, in a build without LTO. Their loops had 60% of that, and no function 2%.
A node's consumers could share their questions, but a leader already shares its rounds among them. One round for all the groups between two nodes would do more, and is a change to Raft.
