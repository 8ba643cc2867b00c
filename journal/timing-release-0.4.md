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

## The second machine: 99677b30

Small fixes followed this commit, and were not timed: aa1eb38e, d1d9b832, df106fff, 3a208549 and b7f6c540. The previous version is 9d3d730a. Each build ran its own generator, with the nodes' data on the one disk.

```sh
tidelog bench workloads/day.toml --json --seed 41
tidelog bench workloads/real-peak.toml --json --seed 41    # also with --set fleet.values=json, and then --set fleet.key_seq=true too
```

The runs are in the order made. The rate, the median, the generator's lateness and the cores are those of the peak.

| | seed | withheld | thousands saved a second | reshard wait p99 | delivery p99, by phase | delivery p50 | generator's lateness p99 | records a server CPU-second | cores: nodes + generator | bytes for each saved: disk, links, across zones | met its limits |
|---|---|---|---|---|---|---|---|---|---|---|---|
| day, previous version | 41 | 1 | 300 | 37 | 36, 37, 39, 37, 37 | 24 | 3 | 43,000 | 4.5 + 3.8 | 3.691, 7.749, 2.973 | yes |
| real-peak, previous version | 41 | 7 | 2,177 | 4,784 | 200, 4850 | 889 | 2916 | 142,000 | 14.7 + 12.0 | 1.171, 4.555, 1.035 | **no** |
| day | 41 | 365 | 300 | 88 | 37, 56, 39, 100, 38 | 24 | 2 | 30,100 | 5.8 + 4.9 | 3.695, 7.788, 2.988 | **no** |
| real-peak | 41 | 126 | 2,008 | 8,651 | 2277, 8454 | 2818 | 4948 | 155,800 | 11.6 + 12.6 | 0.936, 2.47, 1.005 | **no** |
| plain JSON | 41 | 75 | 1,971 | 7,274 | 668, 7274 | 1753 | 1696 | 176,900 | 9.9 + 13.1 | 0.921, 2.055, 0.781 | **no** |
| plain JSON, with key_seq | 41 | 15 | 2,252 | 5,734 | 1343, 5767 | 1589 | 2114 | 161,700 | 12.3 + 14.3 | 1.104, 2.181, 0.845 | **no** |
| day, previous version | 42 | 69 | 300 | 53 | 37, 60, 74, 36, 37 | 23 | 3 | 37,500 | 5.7 + 4.7 | 3.697, 7.769, 2.982 | **no** |
| real-peak, previous version | 42 | 2 | 2,213 | 4,522 | 224, 4522 | 1581 | 2753 | 147,700 | 14.3 + 12.4 | 1.146, 4.559, 0.971 | **no** |
| day | 42 | 111 | 300 | 59 | 37, 60, 38, 45, 38 | 23 | 2 | 34,800 | 5.0 + 4.2 | 3.695, 7.78, 2.986 | **no** |
| real-peak | 42 | 0 | 2,962 | 508 | 146, 496 | 129 | 205 | 192,900 | 13.5 + 13.9 | 0.962, 2.544, 0.863 | **no** |
| plain JSON | 42 | 0 | 2,992 | 148 | 141, 146 | 70 | 21 | 221,500 | 11.5 + 14.6 | 0.922, 2.059, 0.761 | **no** |
| plain JSON, with key_seq | 42 | 55 | 1,664 | 6,488 | 3359, 7930 | 4162 | 2277 | 139,700 | 11.2 + 13.0 | 1.099, 2.135, 0.825 | **no** |
| gateway-churn | 1 | 7 | 85 | 25 | 23, 25 | 10 | 2 | 17,700 | 4.6 + 1.3 | 6.25, 6.135, 3.618 | yes |
| consumer-crashes | 1 | 0 | 80 |  | 49 | 11 | 2 | 24,000 | 3.3 + 1.4 | 3.926, 5.784, 3.068 | yes |
| day, previous version | 43 | 2 | 300 | 37 | 37, 37, 38, 37, 37 | 24 | 2 | 40,400 | 5.0 + 4.2 | 3.694, 7.757, 2.98 | yes |
| real-peak, previous version | 43 | 8 | 2,171 | 4,686 | 301, 5276 | 1212 | 2540 | 134,200 | 15.4 + 12.5 | 1.172, 4.638, 1.018 | **no** |
| day | 43 | 6 | 300 | 38 | 37, 37, 39, 37, 38 | 24 | 2 | 36,100 | 5.6 + 4.8 | 3.696, 7.776, 2.984 | yes |
| real-peak | 43 | 1 | 2,891 | 1,630 | 134, 1982 | 240 | 1130 | 177,800 | 14.7 + 13.9 | 0.975, 2.554, 0.869 | **no** |
| plain JSON | 43 | 1 | 2,990 | 362 | 84, 356 | 91 | 155 | 214,000 | 12.4 + 15.0 | 0.92, 2.064, 0.762 | **no** |
| plain JSON, with key_seq | 43 | 1 | 2,800 | 2,146 | 578, 2130 | 224 | 827 | 181,000 | 13.1 + 16.1 | 1.108, 2.241, 0.823 | **no** |
| day-readings, plain JSON | 44 | 1 | 300 | 38 | 37, 37, 38, 38, 37 | 24 | 2 | 41,100 | 4.6 + 4.6 | 1.19, 2.552, 0.927 | yes |
| crash-at-peak | 1 | 3 | 300 | 41 | 38 | 22 | 2 | 49,600 | 6.0 + 5.2 | 3.683, 7.599, 3.46 | yes |
| cut-at-peak | 1 | 5 | 300 | 496 | 274 | 22 | 2 | 44,700 | 6.7 + 5.9 | 3.725, 7.723, 3.733 | yes |
| pause-at-peak | 1 | 1 | 300 | 490 | 305 | 21 | 2 | 48,200 | 6.2 + 5.5 | 3.739, 7.732, 3.832 | yes |

| | ms until writes resumed, after each fault |
|---|---|
| `gateway-churn` | 77, 53, 158 |
| `crash-at-peak` | 112, 112, 281, 93, 104, 106, 88, 76, 98, 112, 138, 117 |
| `cut-at-peak` | 364, 388, 369, 372, 409, 399, 361, 414, 426, 409, 378, 377 |
| `pause-at-peak` | 415, 393, 384, 385, 384, 364, 381, 427, 405, 374, 369, 351 |

`chaos` did not fit in the time, and was not run. Nor were `numbered-ramp`, `deep-history`, the real peak at half its rate, or native clients beside Kafka.

### What they show

- **The day costs more than it did.** Only the third round was quiet for both builds, and there a CPU-second carried 11% fewer records. The medians give 14%, but the host was harder on the new build. [The shorter interval](the-day-and-the-peak-again.md#the-day-a-shorter-interval) was mended before these runs, so that mend did not close the gap. The largest node also grew, from about 200 MB to 250.
- **Every day that the host disturbed missed its limit, and every quiet one met it,** on both builds. The new build had only one quiet day of three.
- **The real peak is near its rate on a quiet host, and far from its waits.** Nodes and generator together used 26 to 29 of the 32 cores. Every run of the new build from which the host withheld 15 CPU-seconds or more saved under 2.3 million a second.
- **With the same readings,** the median is 1.25 times the previous version's records a CPU-second. Plain JSON gives 1.5 times, but the previous version cannot send it, so that compares different values.
- **The cut that took 3 s in [the last release's run](timing-release-0.3.md#the-cuts-that-took-seconds) did not return.** That is one run of twelve cuts.
