# Timing release 0.4

These are all the runs behind [Performance](../docs/performance.md), and none is left out. No run lost, doubled or reordered a record.

They had two fresh virtual machines in turn, each otherwise idle, with 32 AMD EPYC cores and 128 GiB. Every build is a plain `cargo build --release`.
Waits are in ms unless a unit is given. *Withheld* is the CPU-seconds that the host kept from the machine during the run. Bold figures missed a limit or an aim.
Only a line of figures was kept of each run, and no logs.

## The first machine: 799423e1

The order was the first version's day, the first batch of events, three rounds beside Kafka, the lost region, and the second batch.

### The first version's day

0f45b46 ran `workloads/day.toml` once, with seed 41. Its reshard wait p99 was **69,** and its delivery p99 by phase 11, **84, 53,** 36 and 13. It saved 14,700 records a server CPU-second, and the host withheld 55.

### Beside Kafka

Each round ran this for `kafka`, and then for `tidelog-kafka`:

```sh
TRIAL_SECONDS=3 FLOOD_SECONDS=3 FLOODS=2 WARM_UP_SECONDS=15 peers/suite kafka fleet-16 fleet-256 bulk-16 readings-16 light-16
```

A flood's cell has the thousands of records acknowledged and read in a second, for both floods.

| | fleet-16 | its records a CPU-second | fleet-256 | bulk-16 | readings-16 | light-16: p50, p99 | withheld |
|---|---|---|---|---|---|---|---|
| Kafka | 47,287 | 10,484 | 12,688 | 2,468 and 2,462; 2,775 and 2,770 | 3,030 and 2,957; 3,167 and 3,148 | 24.5, 64.5 | 1 |
| tidelog | 87,346 | 17,698 | 66,086 | 1,523 and 1,124; 1,546 and 1,124 | 998 and 969; 985 and 889 | 2.7, 4.5 | 1 |
| Kafka | 15,495 | 4,883 | 7,263 | 2,043 and 2,034; 2,567 and 2,559 | 2,796 and 2,788; 3,003 and 2,714 | 29.8, 66.1 | 429 |
| tidelog | 73,886 | 15,930 | 66,086 | 1,318 and 1,115; 1,350 and 1,048 | 1,170 and 992; 1,130 and 1,041 | 2.6, 4.4 | 1 |
| Kafka | 37,830 | 8,296 | 9,600 | 2,274 and 2,262; 2,695 and 2,695 | 2,765 and 2,661; 3,071 and 3,043 | 25.1, 65.3 | 2 |
| tidelog | 73,886 | 15,651 | 66,086 | 1,359 and 1,262; 1,489 and 1,261 | 1,081 and 966; 1,061 and 895 | 2.5, 4.2 | 1 |

The host disturbed Kafka's second round, so each of Kafka's medians of rates is its worse quiet run. The two quiet rounds give 1.8 and 2.0 times Kafka for fleet-16, and 5.2 and 6.9 for fleet-256.
The three equal figures of fleet-256 are one step of the search: 66,086 held each time, and the next, 70,000, did not.

Against [the last figures](pipes-and-cold-connections.md), from another machine and a driver that did not check records, tidelog's own rates rose only in fleet-256. With readings, both systems were slower than then.
Kafka's wait under a light load is that of settings chosen for throughput, with which a follower's fetch gathers records. It is not the least that Kafka can do.

A request of one record cost the nodes 57, 63 and 64 µs, at fleet-16's best rate. The aim of 30 µs was set for 50,000 connections to nine nodes, which was not run.

### Events at the peak

These use scripts from outside the repository, with six nodes in three zones, 4 million keys and 50,000 gateways. `steep-ramp.toml`, `short-after-a-lost-zone.toml` and `slow-zone.toml` in `workloads/` are the same events.
Data was in memory. Four ran side by side, each on eight cores of its own, of which the nodes had two to four. The first batch had seed 41, and the second 42.
The host withheld at most 2 CPU-seconds from each, and the generator's p99 lateness was at most 13 ms. The aims ask for five runs of each, which none has had.

**A sevenfold ramp with `key_seq`,** to 280,000 records a second. The aims are a reshard wait of 100 ms with 4 million keys and 250 with 40 million, and no ack over 1 s.

| million keys | seed | key tables, MB | reshard wait p99 | longest ack | partitions at the end, of 200 wanted |
|---|---|---|---|---|---|
| 4 | 41 | 431 | **309** | 585 | 201 |
| 4 | 41 | 421 | 76 | 169 | 199 |
| 40 | 42 | 2,479 | 63 | 143 | 103 |

The first run began together with three other scripts. Whether that explains its wait is not known. The large tables' short wait comes with slow splits: 20 s after the ramp, the stream had half of its partitions.

**A lost zone,** whose four survivors share two cores. The aim is no ack over 5 s or twice the backlog, in a run whose backlog is 1 to 4 s.

| thousands offered a second | seed | backlog, s | longest ack, s | thousands saved: first 12 s, and next 8 |
|---|---|---|---|---|
| 310 | 41 | 0.6 | 2.8 | 310, 305 |
| 370 | 41 | 0.3 | 1.1 | 370, 371 |
| 370 | 42 | 0.5 | 2.6 | 370, 370 |
| 430 | 41 | 0.3 | 1.1 | 424, 437 |
| 490 | 42 | 3.5 | **13.3** | 382, 448 |

Only the last run left the survivors short, and it missed. Its longest ack is nearly four times its backlog, as 9d3d730a's were.

**A slow zone,** all of whose packets are 100 ms late. The aim is an ack p99 of twice that before, within 10 s. The nodes' three cores were full throughout, and [a busy cluster keeps that zone's leads](bugs/a-busy-cluster-keeps-a-slow-zones-leads.md).

| thousands offered a second | seed | ack p99 before | in each 8 s after |
|---|---|---|---|
| 150 | 41 | 193 | 553, 322, **477** |
| 300 | 41 | 122 | 639, 545, **532** |

The longest acks of the last 8 s were 824 and 873.

**50,000 gateways, each on its own connection, return from an outage of 15 s.** The aim is that a record sent afterwards waits under 5 s. TLS was not tried.

| seed | ack p99 and longest after the outage, s | the same before it, s | nodes' µs a record before it |
|---|---|---|---|
| 41 | 19.8, **23.2** | 25.7, 38.0 | 60 |
| 42 | 19.5, **23.1** | 25.0, 38.4 | 51 |

The waits before it include records that the outage caught in flight. The longest is about the outage plus the later wait.

**Cuts on slow disks.** `workloads/cut-on-slow-disks.toml` ran once, with its own seed, and **failed its limits** of 2 s. Each sync takes 120 ms more, and the aim is six syncs.
After the disks were slowed, writes resumed in 1,528 ms. After the eight cuts they took 1,232, 1,943, 1,882, **2,022,** 1,932, 1,869, 1,917 and **2,215,** which is 10 to 18 syncs. That is no better than 9d3d730a's 1,570 to 2,474.

### A lost region

`scripts/lose-region lose` ran once at the full rate, alone on the machine, with the nodes' data and SeaweedFS in memory. The host withheld 2.

| | measured | aim |
|---|---|---|
| acknowledged records lost, s | 0.16 | 2 |
| the oldest that the newest cut became, in the last 10 s, s | 0.71 | |
| from the kill until every partition took writes, s | 18.8 | 60 |
| largest restoring node, MB | 244 | |

`salvage --after` took 8.9 s, and found 58,975 readings. They were sent twice, and each was stored once.
