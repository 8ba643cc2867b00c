# Earlier runs

The figures of earlier commits, newest first, each on an otherwise idle virtual machine with 32 cores unless said otherwise. The host was not the same one
each time, so compare only within a table. [Performance](../docs/performance.md) has the present figures.

## Before release 0.3

Of these, only `real-peak`, `consumer-crashes` and the comparison with Kafka have [later runs](timing-release-0.3.md). `triple` is of 898a1b5, and `consumer-crashes` of f48a677.
The other single runs of workloads are of 6a6eedd.

### Realistic readings, and bytes across zones

`real-peak` offers 3 million of the vans' JSON readings a second to twelve nodes in three zones, with splits. The table is of an earlier build, d10f0b4a. It ran in turn with 0e689630, which compresses nothing, and whose clients know no zone.

```sh
tidelog bench workloads/real-peak.toml --disk-ceiling
```

|  | real-peak | real-peak × 0.67 | real-peak × 0.5 | real-peak, uncompressed |
| --- | --- | --- | --- | --- |
| records saved a second, at the peak | 1,695,000 / 1,631,000 / 1,932,000 | 1,914,000 / 1,839,000 / 1,893,000 | 1,483,000 / 1,487,000 / 1,494,000 | 935,000 / 1,054,000 / 1,093,000 |
| reshard wait p99, ms | 8,585 / 9,110 / 7,176 | 1,466 / 2,982 / 1,950 | 975 / 1,352 / 1,425 | 23,724 / 18,088 / 25,952 |
| delivery p99 in the worst phase, ms | 9,568 / 9,437 / 7,373 | 1,425 / 3,129 / 1,991 | 655 / 913 / 979 | 49,283 / 42,467 / 52,167 |
| records a server CPU-second | 116,200 / 113,100 / 126,600 | 118,100 / 114,400 / 117,800 | 89,900 / 90,600 / 91,400 | 70,800 / 80,100 / 77,900 |
| server cores at the peak | 13.1 / 13.0 / 13.3 | 13.3 / 13.2 / 13.3 | 13.6 / 13.8 / 13.9 | 8.7 / 8.2 / 8.3 |
| generator cores at the peak | 14.8 / 15.2 / 15.5 | 14.0 / 14.9 / 14.6 | 12.3 / 12.7 / 13.1 | 13.1 / 12.4 / 12.2 |
| bytes written to disk for each saved | 1.2 / 1.2 / 1.2 | 1.2 / 1.2 / 1.2 | 1.3 / 1.3 / 1.3 | 4.2 / 4.2 / 4.3 |
| bytes across zones for each saved | 1.0 / 1.0 / 1.0 | 1.0 / 1.0 / 1.0 | 1.1 / 1.1 / 1.1 | 6.1 / 6.1 / 6.3 |
| records lost, doubled or reordered | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| met its limits | **no** / **no** / **no** | **no** / **no** / **no** | **no** / **no** / **no** | **no** / **no** / **no** |

The bytes are within their limits of 1.4 on disk and 1.2 across zones. **That build misses the rate, and the waits even at half the rate.** The nodes and the generator take 26 to 29 of the 32 cores.

[Later builds](sharing-a-turn.md#before-and-after) **miss both too,** and have no undisturbed run of the whole workload. With the peak cut to 4 s, they saved 2.6 million a second, and had a delivery p99 of 52 to 59 ms at half the rate.
In whole runs, from each of which the host withheld 35 to 154 CPU-seconds, they saved 1.7 to 2.1 million, and had a p99 of 0.8 to 5.8 s at half the rate.

### Higher rates

Except where they name a commit, this section and the five after it are of builds that stored records uncompressed, and mostly twice.
The aim was the real 3 million records a second on this one machine. That is **missed on its disk**, where half of it holds.

```sh
tidelog bench workloads/day-real-rate.toml --rate-scale 0.5    # small records: 3 million a second at a scale of 1
tidelog bench workloads/day-triple.toml                        # full-size records: 180 MB/s
tidelog bench workloads/day-unpooled.toml                      # the day, with 50,000 connections
```

These are single runs. `triple` and `real rate, in memory` end after the peak. The latter has the nodes' folders in memory, where a sync costs nothing.

|  | real rate × 0.5 | real rate × 0.6 | real rate, in memory | triple | unpooled |
| --- | --- | --- | --- | --- | --- |
| records saved a second, at the peak | 1,500,000 | 1,800,000 | 3,000,000 | 804,000 | 300,000 |
| reshard wait p99, ms | 38 | 176 | 37 | 3,342 | 44 |
| delivery p99 in the worst phase, ms | 39 | 184 | 36 | 3,588 | 41 |
| ack p99 in the worst phase, ms | 44 | 188 | 41 | 3,654 | 48 |
| records a server CPU-second | 118,800 | 135,100 | 204,000 | 72,800 | 23,000 |
| server cores at the peak | 8.6 | 8.3 | 11.2 | 8.9 | 10.2 |
| generator cores at the peak | 8.5 | 8.1 | 11.3 | 8.8 | 12.5 |
| bytes written to disk for each saved | 4.8 | 4.8 | 0.0 | 3.9 | 5.9 |
| largest node, MB | 239 | 247 | 210 | 390 | 231 |
| met its limits | yes | **no** | yes | **no** | yes |

**The disk is the limit.** Without it the whole rate holds, on 22 of the 32 cores. Three copies of that rate are about 750 MB/s, and of `day-triple.toml` 700. That day had a p99 of 44 ms up to its peak, and fell behind
as the disk dropped from 705 to 350 MB/s. We have not had a disk that takes so much for long.

### Crashes at twice the rate

In `consumer-crashes.toml` each of 400 consumers dies about once a minute.

|  | crash-at-peak × 2 | consumer-crashes |
| --- | --- | --- |
| records saved a second, at the peak | 576,000 | 80,000 |
| writes resumed within, ms | 48,200 | none |
| delivery p99 in the worst phase, ms | 34,603 | 77 |
| bytes written to disk for each saved | 4.2 | 7.6 |
| met its limits | **no** | yes |

At twice the rate the disk falls behind, and some ranges then **wait far longer than others.** No rate in between has been tried. That was before the disks were [paced](bugs/votes-queued-behind-records.md).

### A day on machines that come and go

`workloads/day-elastic.toml` is the same day over ten minutes. The benchmark starts and stops nodes by [`tidelog_wanted_nodes`](../docs/deploying.md#following-the-load), from three to
nine and back. One run, with the object store on the same disk as all the nodes.

| | aim | |
|---|---|---|
| errors | none | none |
| node-seconds, against nine nodes all day | 70% | 62% |
| a new node has its share of writes | 30 s | 7.9 s |
| a node is drained, stopped and removed | 30 s | 23.1 s |
| delivery p99 in the worst phase | 50 ms | 42 ms |
| reshard wait p99 | 50 ms | 43 ms |
| the longest stall | 1 s | 108 ms |

On a third of `day.toml`, archiving took 3 to 20% more CPU in nine pairs of runs on noisy machines, with a median of 8%. The aim is at most 15%.

[The journal](following-the-load.md#the-ten-minute-day) has more.

### Reading from the object store

These are single runs on an idle 32-core machine. [The journal](object-store/reading.md) has more.

| | aim | |
|---|---|---|
| `deep-history-archived.toml`: the 1,995 narrow readers, and the five wide ones, are done after | 90 s | 8.9 s and 24 s |
| live delivery p99 meanwhile, with a node slowed by 500 ms | 50 ms | 46 ms |
| one reader of every key, from SeaweedFS, as in `scripts/replay 10000000`: three runs | half of plain GETs | 1,481 to 1,531 MB/s, or **42%, a miss** |
| the same on eight cores, six runs | | 1,497 to 1,600 MB/s, or 51% |
| one key of 100,000, out of 2.2 GB | | 17 GETs of 262 KB |

### Beside Kafka and NATS

Three nodes on two cores each, three replicas, 200-byte values. tidelog has its default settings, and syncs every write. Kafka 4.4.0 is warmed up, has
[the best of eight settings](beside-kafka.md#kafkas-settings), and syncs none. These are three alternating runs, and [`peers/`](../peers/README.md) has the method.

```sh
peers/setup && TRIAL_SECONDS=6 peers/compare fleet-16 fleet-256 bulk-16
TRIAL_SECONDS=6 peers/suite tidelog-kafka fleet-256
```

**Fleet:** 2,000 clients that do not linger. Each figure is the most records a second that kept delivery p99 under 50 ms.

| | Kafka | tidelog | ratio of medians | aim |
|---|---|---|---|---|
| 16 partitions | 40,000 / 37,800 / 33,800 | 328,000 / 300,000 / 300,000 | **7.9, a miss** | 12 |
| delivery p99 at that rate, ms | 46 / 38 / 33 | 46 / 39 / 49 | | |
| ack p99 at that rate, ms | 38 / 30 / 26 | 64 / 53 / 65 | | |
| 256 partitions | 7,700 / 10,700 / 7,300 | 154,000 / 184,000 / 161,000 | 21 | 20 |
| delivery p99 at that rate, ms | 45 / 48 / 42 | 47 / 38 / 34 | | |
| ack p99 at that rate, ms | 35 / 38 / 33 | 63 / 50 / 44 | | |
| 256, with Kafka's clients and [tidelog's listener](../docs/kafka.md), in an earlier set | 10,700 / 8,100 / 9,100 | 47,300 / 47,300 / 47,300 | 5.2 | |

At 256 partitions the aim is met narrowly: the second pair alone gives 17. tidelog acknowledges later than it delivers, so a search by acks would find less. [What limits it](beside-kafka.md#what-limits-tidelog) is in the journal.
The listener's topic has 256 slots, over six or more partitions that scale by themselves. Its figure may be low. Each search missed in its first trial, at 50,000, and held just below that with a p99 of 20 to 30 ms.

**Bulk:** 8 batching producers and 16 partitions, offered more than they could send.

```sh
tidelog bench workloads/bulk-16.toml --pin 2 --rate-scale 5.6 --set 'phase.*.seconds=4' --disk-ceiling
```

| | MB/s |
|---|---|
| Kafka, into the page cache: the best of three each time | 602 / 702 / 676 |
| tidelog | 364 / 375 / 349 |
| what the disk allowed for three synced copies, just before | 1,354 / 715 / 864 |

That is 0.54 times Kafka, and **27 to 52% of what the disk allows, where we aimed for 85%.** [The node's loop is the other limit.](huge-pages-for-the-disk.md#where-it-stands) All of these are bursts of a few seconds.

NATS JetStream 2.15.3 was measured [earlier](first-version.md#beside-kafka-and-nats), by acks: 20,000 and 6,000 records a second, and 27 MB/s.
**More cores** help a fleet when they are used for [more nodes](cores.md).

### `Producer::send`

The other figures come through `ProducerPool`. These are three alternating runs of an earlier build, with 50,000 producers at 900,000 records a second.

```sh
tidelog bench workloads/peak.toml --rate-scale 0.3 --set 'phase.*.seconds=4' --set 'event.*.count=1' --set fleet.api=producer
```

| | the pool | `Producer::send`, with a future for each record |
|---|---|---|
| delivery p99, ms | 34 / 36 / 36 | 36 / 36 / 38 |
| ack p99, ms | 38 / 39 / 40 | 39 / 40 / 42 |
| generator cores, with its readers | 8.5 / 8.7 / 8.9 | 10.0 / 10.0 / 10.2 |

So [a future costs](a-future-for-each-record.md) about 1.5 µs of the client's CPU, and about 1 ms of waiting.

## Before blocks were packed

These are of 0e689630.

|  | day-readings | numbered-ramp |
| --- | --- | --- |
| records saved a second, at the peak | 300,000 / 300,000 / 300,000 | 700,000 / 702,000 / 701,000 |
| reshard wait p99, ms | 38 / 38 / 37 | 68 / 95 / 64 |
| delivery p99 in the worst phase, ms | 39 / 40 / 37 | 60 / 92 / 57 |
| records a server CPU-second | 24,400 / 24,300 / 25,000 | 43,700 / 42,600 / 43,100 |
| server cores at the peak | 8.5 / 8.5 / 8.1 | 11.4 / 11.3 / 11.2 |
| generator cores at the peak | 7.4 / 7.2 / 6.8 | 8.2 / 7.9 / 8.1 |
| bytes written to disk for each saved | 5.2 / 5.1 / 5.2 | 12.3 / 12.4 / 12.6 |
| bytes across zones for each saved | 6.3 / 6.2 / 6.2 | 7.8 / 7.9 / 7.8 |
| records lost, doubled or reordered | 0 / 0 / 0 | 0 / 0 / 0 |
| met its limits | **no** / **no** / **no** | **no** / **no** / **no** |

These are of 0aa344e, f1b8aec and 0f45b46, in turn. In the last one's worst run, the host withheld a core.

|  | day | day, previous version | day, first version |
| --- | --- | --- | --- |
| reshard wait p99, ms | 37 / 37 / 37 | 36 / 34 / 35 | 74 / 46 / 56 |
| delivery p99 in the worst phase, ms | 35 / 35 / 35 | 34 / 32 / 33 | 78 / 54 / 58 |
| ack p99 in the worst phase, ms | 38 / 38 / 38 | 39 / 35 / 36 | 93 / 58 / 65 |
| longest stall, ms | 104 / 69 / 66 | 206 / 92 / 126 | 510 / 525 / 512 |
| records a server CPU-second | 29,500 / 29,000 / 28,600 | 29,500 / 29,300 / 28,900 | 14,800 / 14,500 / 14,600 |
| server cores at the peak | 7.2 / 7.2 / 7.2 | 6.7 / 7.2 / 7.4 | 9.9 / 10.4 / 10.3 |
| generator cores at the peak | 6.3 / 6.4 / 6.4 | 7.5 / 7.7 / 8.2 | 11.0 / 11.6 / 11.6 |
| bytes written to disk for each saved | 6.0 / 6.1 / 6.0 | 7.6 / 7.6 / 7.6 | 8.9 / 8.9 / 8.9 |
| bytes sent for each saved | 8.2 / 8.2 / 8.2 | 8.6 / 8.6 / 8.6 | 8.8 / 8.9 / 8.8 |
| largest node, MB | 238 / 245 / 237 | 222 / 214 / 224 | 245 / 236 / 230 |
| met its limits | yes / yes / yes | yes / yes / yes | **no** / **no** / **no** |

## Before old entries were read in jobs

These are from `e3ced07` to `432b2a4`. Shared files were on, except in `day`, `triple, written twice` and `crash-at-peak`. The last two columns of the first table alternated, and the earlier version is `f1b8aec`.

|  | day | day, written once | day, earlier version |
| --- | --- | --- | --- |
| reshard wait p99, ms | 38 / 37 | 37 / 38 / 37 | 75 / 40 / 36 |
| delivery p99 in the worst phase, ms | 37 / 38 | 35 / 39 / 36 | 87 / 44 / 37 |
| ack p99 in the worst phase, ms | 41 / 42 | 38 / 43 / 38 | 98 / 48 / 42 |
| longest stall, ms | 124 / 103 | 68 / 81 / 80 | 251 / 165 / 112 |
| records a server CPU-second | 27,100 / 27,800 | 29,100 / 27,200 / 28,100 | 24,600 / 28,900 / 27,400 |
| server cores at the peak | 7.7 / 7.4 | 7.0 / 7.9 / 7.2 | 9.5 / 7.3 / 7.9 |
| generator cores at the peak | 6.7 / 6.6 | 6.4 / 6.9 / 6.4 | 9.6 / 7.9 / 8.3 |
| bytes written to disk for each saved | 7.3 / 7.3 | 6.2 / 6.0 / 6.2 | 7.6 / 7.6 / 7.6 |
| bytes sent for each saved | 8.2 / 8.2 | 8.3 / 8.3 / 8.3 | 8.6 / 8.6 / 8.6 |
| largest node, MB | 259 / 263 | 248 / 242 / 249 | 224 / 220 / 204 |
| met its limits | yes / yes | yes / yes / yes | **no** / yes / yes |

|  | real rate × 0.4 | real rate × 0.5 | real rate × 0.6 | triple × 0.7 | triple | triple, written twice |
| --- | --- | --- | --- | --- | --- | --- |
| records saved a second, at the peak | 1,200,000 | 1,501,000 | 1,802,000 / 1,800,000 | 630,000 | 717,000 | 747,000 |
| reshard wait p99, ms | 44 | 91 | 189 / 171 | 10,486 | 38,273 | 27,525 |
| delivery p99 in the worst phase, ms | 42 | 72 | 238 / 114 | 12,059 | 44,827 | 27,001 |
| ack p99 in the worst phase, ms | 47 | 90 | 258 / 130 | 9,503 | 38,535 | 27,001 |
| records a server CPU-second | 73,900 | 84,900 | 102,800 / 93,300 | 45,000 | 63,400 | 62,600 |
| server cores at the peak | 10.0 | 11.1 | 11.3 / 13.5 | 8.6 | 6.8 | 8.5 |
| generator cores at the peak | 9.5 | 10.5 | 10.8 / 12.4 | 9.3 | 10.8 | 11.1 |
| bytes written to disk for each saved | 5.4 | 4.9 | 4.9 / 4.8 | 4.3 | 5.1 | 5.9 |
| largest node, MB | 252 | 246 | 255 / 286 | 450 | 590 | 479 |
| met its limits | yes | **no** | **no** / **no** | **no** | **no** | **no** |

|  | crash-at-peak | crash-at-peak, written once | crash-at-peak × 2, written once | consumer-crashes |
| --- | --- | --- | --- | --- |
| records saved a second, at the peak | 300,000 | 290,000 | 514,000 | 80,000 |
| writes resumed within, ms | 406 | 6,295 | 52,430 | none |
| delivery p99 in the worst phase, ms | 107 | 6,160 | 26,870 | 77 |
| bytes written to disk for each saved | 7.2 | 4.3 | 4.3 | 7.6 |
| met its limits | yes | **no** | **no** | yes |

`day-elastic.toml`, at `ea90126`:

| | aim | |
|---|---|---|
| errors | none | none |
| node-seconds, against nine nodes all day | 70% | 62% |
| a new node has its share of writes | 30 s | 8.0 s |
| a node is drained, stopped and removed | 30 s | 22.8 s |
| delivery p99 on the two nights and at the peak | 50 ms | 27, 28 and 44 ms |
| delivery p99 on the ramp and in the evening | 50 ms | **89 and 55 ms, both misses** |
| reshard wait p99 | 50 ms | **82 ms, a miss** |
| the longest stall | 1 s | 338 ms |
| the archiving threads' processor time, over all else of the nodes' | 15% | 7% |

Beside Kafka, at `f48a677`:

| | Kafka | tidelog | ratio of medians | aim |
|---|---|---|---|---|
| 16 partitions | 37,800 / 37,800 / 35,800 | 300,000 / 264,000 / 327,000 | **7.9, a miss** | 12 |
| delivery p99 at that rate, ms | 45 / 39 / 42 | 35 / 49 / 47 | | |
| ack p99 at that rate, ms | 36 / 31 / 35 | 48 / 68 / 63 | | |
| 256 partitions | 10,700 / 8,100 / 9,100 | 184,000 / 192,000 / 192,000 | 21 | 20 |
| delivery p99 at that rate, ms | 49.5 / 40 / 38 | 36 / 40 / 35 | | |
| ack p99 at that rate, ms | 40 / 32 / 31 | 47 / 51 / 47 | | |
| 256, with Kafka's clients and [tidelog's listener](../docs/kafka.md) | the same | 47,300 / 47,300 / 47,300 | 5.2 | |

## The write path in bulk

`622f689` alternated three times with `f1b8aec`, which relayed and acknowledged each batch by itself, and wrote each record to disk twice.

```sh
tidelog bench workloads/day.toml --json | scripts/summary
```

| the day | aim | `f1b8aec` | `622f689` |
|---|---|---|---|
| reshard wait p99 | 50 ms | 35, 36, 35 ms | 48, 38, 37 ms |
| delivery p99 at the peak | 50 ms | 40, 37, 33 ms | 46, 40, 37 ms |
| ack p99 at the peak | | 47, 42, 36 ms | 51, 44, 40 ms |
| records a server CPU-second | 45,000 | 26,700, 28,000, 28,900 | 23,900, 27,500, 28,000 |
| disk bytes a saved byte | | 7.6 | 6.2, 6.2, 6.3 |
| network bytes a saved byte | | 8.6 | 8.3 |
| processor time that the host withheld | | 10, 9, 3 s | 168, 5, 4 s |

All six met their `[expect]`. At this rate the new write path is **no cheaper, and waits about 3 ms longer.** What a node pays for each connection and interval is most of the cost, and has not fallen.
Its gain is at higher rates, and [on many machines](on-238-machines.md#the-real-day).

Single runs of `7d64241` at higher rates: `day-real-rate.toml` at half its rate waited 47 and 72 ms around reshards, and `day-unpooled.toml` 165 ms.
`day-triple.toml` **stalled for 103 s**, and `crash-at-peak.toml` for 21 s. [The disk was too slow for the first](bugs/a-lagging-follower-could-not-lead.md), and the second was probably [shared files](shared-files.md#why-it-was-off-for-a-while).

## Beside the first version

`2cf653d` alternated three times with the first version, `0f45b46`, and with tuned Kafka, on one machine. The sections after this one are from other commits, on quicker hosts.

```sh
tidelog bench workloads/day.toml
peers/setup && peers/suite kafka    # and the fleet and bulk commands further down
```

| the day | first version | `2cf653d` |
|---|---|---|
| reshard wait p99 (the aim is 50 ms) | 295, 88, 85 ms | **57, 75, 50 ms** |
| records a server CPU-second | 16,300, 15,900, 15,200 | **22,500, 21,600, 24,600** |
| delivery p99 in the worst phase (the aim is 50 ms) | 485, 93, 89 ms | 90, 74, 53 ms |
| the longest stall | 785, 520, 520 ms | 133, 191, 105 ms |
| processor time that the host withheld | 725, 778, 476 s | 348, 461, 113 s |

No record was wrong, but **all six runs missed their `[expect]`.** The host withheld far more than in the runs below.

To tell the host from the code, `5ca52f7` then alternated with `854a256` on a quiet host, on a day cut to 3 s of night, the ramp and 12 s of peak. The reshard waits were **34, 35 and 34 ms**
against 34, 34 and 34. Records a CPU-second were 32,900, 31,200 and 35,200 against 34,800, 33,800 and 34,400. So the wait is unchanged, and the cost is perhaps 4% higher.

| three nodes on six cores | first version | `2cf653d` | Kafka 4.4.0 |
|---|---|---|---|
| fleet, 16 partitions: records/s at p99 ms | 252,000 at 428, 481, 295 | 255,000 at 85, 108, 126 | 27,500 at 32, 23,100 at 23, 19,500 at 24 |
| fleet, 256 partitions | 149,000 at 141, 126, 130 | 149,000 at 89, 79, 72 | 12,600 at 35, 7,500 at 34, 10,600 at 49 |
| bulk, 16 partitions: MB/s | 119, 123, 136 | 210, 237, 216 | 207, 369, 300 |
| bulk, 256 partitions | 113, 114, 100 | 199, 182, 192 | 110, 150, 163 |

Little was withheld in these, and yet both versions were slower than below. tidelog ran at fixed rates, and its waits are to delivery. Kafka's are the highest rates that a search found with
acknowledgements under 50 ms, so the fleet rows do not compare like with like. At these rates tidelog **misses** 50 ms. In bulk it is 0.7 times Kafka at 16 partitions and 1.3 times at 256, by the
medians, where we aimed for 1 and 3. At fixed fleet rates it also takes a quarter to a third more CPU than the first version, whose longer waits make larger batches.
Kafka was driven by the program in `peers/` as it was before it was tidied.

## A fleet's day

Nine nodes, 4 million keys, 50,000 producers and 2,000 consumers in three groups. The load goes from 20,000 to 300,000 records
a second and back, and the log from 16 to about 250 partitions and back.

```sh
tidelog bench workloads/day.toml --report day.html    # the report has the plots
```

Three alternating runs of each, in the order given. The first version is `0f45b46`, and the present one `e2bb556`.

| | aim | first version | `e2bb556` |
|---|---|---|---|
| **reshard wait p99** | 50 ms | 84, 49, 60 ms | **34, 34, 35 ms** |
| **records a server CPU-second** | | 14,400, 14,600, 14,900 | **29,700, 29,300, 29,600** |
| delivery p99 in the worst phase | 50 ms | 129, 53, 58 ms | 32, 35, 32 ms |
| delivery p99 at the peak | half the reshard wait, or more | 44, 40, 50 ms | 32, 35, 32 ms |
| delivery p99 at night | | 11, 13, 11 ms | 24, 24, 24 ms |
| the longest stall | 1 s | 514, 514, 512 ms | 81, 108, 95 ms |
| server cores at the peak | | 10.5, 10.3, 10.2 | 7.2, 7.8, 7.2 |
| server cores at night | | 7.0, 7.0, 7.0 | 1.9, 2.0, 2.1 |
| second night's CPU over the first's | 1.2 | 1.05, 1.02, 1.04 | 1.08, 0.99, 1.01 |
| disk bytes a saved byte | | 9.0, 9.0, 8.9 | 7.6 |
| network bytes a saved byte | | 8.9, 8.9, 8.8 | 8.6 |
| largest node | 512 MB | 258, 256, 258 MB | 219, 226, 221 MB |
| processor time that the host withheld | | 14, 11, 203 s | 5, 23, 7 s |

The present version met its `[expect]` in all three runs, and the first version in none. It is slower at night, on purpose: records wait up to
16 ms for [the batch interval](the-beat.md), which is where most of the saving comes from. [Waves](waves.md) has where the tail went.

![Partitions, delivery times and server cores through the day, for the second run of each version](../docs/images/day.png)

A host that withholds several cores still breaks the limit. A slightly earlier build lost about 100 processor-seconds in half a day, and its
reshard wait was 60 ms. [With TLS](security.md#what-tls-costs), half a day took 15% more CPU, and the reshard wait was 51 ms.

### With 50,000 separate clients

```sh
tidelog bench workloads/day.toml --set fleet.clients=50000
```

One run of `854a256` carried the whole day with no errors, at 20,000 records a CPU-second. It **misses** the waits: the reshard wait was 159 ms, and
delivery p99 at the peak 146. Servers and generator took 27 of the 32 cores there. An earlier run, with fewer workers, fell 25 s behind in the generator.

## Faults at the peak

| workload | result |
|---|---|
| `crash-at-peak.toml`, at 300,000 records a second | Twelve leaders were killed inside their reshards. Writes resumed after 111 to 290 ms (`5ca52f7`, one run). |
| `pause-at-peak.toml` | The same with paused leaders: 0.9 to 1.1 s. The aim is 2 s. |
| `cut-at-peak.toml` | The same with leaders cut off: 0.9 to 1.3 s. |
| `gateway-churn.toml --rate-scale 0.1`, ten seeds at once | All passed. Writes resumed within 640 ms. |
| `chaos.toml --rate-scale 0.1`, ten seeds, five at once on a busy machine | All passed. Writes resumed within 2.1 s. |
| the same, ten at once | [Nine **failed**](bugs/starved-clusters-stall.md) their time limits, with no wrong record. Five causes have been repaired since. |
| `chaos.toml` at the full rate, `1e57c8a`, seeds 3 and 4, one at a time on 8 cores of a busy machine | Both passed. Writes resumed within 3.0 and 2.7 s. The largest node took 238 MB. |
| the same, `e2bb556`, seeds 4 and 5 | Both passed, within 3.8 and 3.5 s. The largest node took 264 MB. |
| the same, `e2bb556`, seeds 1 to 3 at once on one disk | [All three **failed**](bugs/checking-files-held-up-a-restart.md) their time limit, with no wrong record. After every node was killed, writes resumed in 17.9, 17.4 and 19.1 s. Seed 2 also took 7.9 s after a wipe. |
| `chaos.toml` at the full rate on `854a256`, seeds 1 to 10 | **All ten passed.** Writes resumed within 3.4 s, and the largest node took 241 MB. Three ran at a time on a busy machine, begun 88 s apart. |
| the same, `1a2f674`, seeds 1 to 10, each alone on an eight-core machine | [Nine **failed**](bugs/ports-among-the-ephemeral.md), as the benchmark gave added nodes ports that were in use. |
| the same, `cf47504` | **All ten passed.** Writes resumed within 3.8 s, and the largest node took 213 MB. |
| the same, `5ca52f7` | **All ten passed.** Nine resumed within 3.7 s, and one took 4.8 s after every node was killed. |
| the same, `5ca52f7`, seeds 1 to 3 at once on one disk | Two passed, and **seed 1 failed** its time limit, with no wrong record. After all 27 nodes were killed together, writes resumed in 5.7, 4.8 and 3.9 s. |
| `overload.toml --pin 2`, offered 1,000,000 a second | [It saved 384,000](overload.md#what-is-left), which is its peak, and the largest node took 261 MB. |

## One slow node

The aim is a delivery p99 under 50 ms again within 5 s. These are p99 in ms, from one run each of `95991b4`.

```sh
tidelog bench workloads/day-slow-disk.toml --set phase.second-night.seconds=5
```

| workload | the 5 s before | the first 5 s | the next 10 s | the evening |
|---|---|---|---|---|
| `day-slow-disk.toml`: syncs take 200 ms more | 35 | 573 | **35** | 33 |
| `day-slow-node.toml`: all that it sends is 500 ms late | 107 | 1,589 | **112** | 104 |

The slow disk meets the aim, though [a shorter run](slow-nodes.md#on-an-idle-machine) had 68 ms afterwards. The slow node **misses** it.
Its waits are back where they were in 5 s, but they were over 50 ms before the fault. To slow or cut the network, the benchmark then passed all traffic
through proxies, which at this rate tripled the waits. [It no longer does.](checking-every-record.md#cutting-the-network-without-root) With three threads for each proxy it was no better, as the machine was then full.
At a quarter of the rate, with all 2,000 readers, the same three figures were 32, 1,343 and **29** ms. That run of `854a256` had its evening cut short.

## Each fault in turn

One run of `tidelog bench workloads/chaos.toml --rate-scale 0.15`, on nine nodes on one busy machine, with little data. "Healthy" is counted from the end of the fault.

| fault | writes resumed | healthy |
|---|---|---|
| a leader dies in mid-reshard | 0.6 s | 2.8 s |
| a leader is paused | 1.3 s | 2.6 s |
| the metadata leader is cut off | 1.0 s | 2.8 s |
| nothing gets out of a leader | 1.7 s | 2.6 s |
| a partition's majority is down | 0.6 s | 1.5 s |
| the metadata majority is cut off | 0.7 s | 0.8 s |
| a zone is down | 0.6 s | 2.6 s |
| every node restarts | 2.0 s | 4.0 s |
| a node returns with an empty disk | 0.5 s | 5.2 s |
| a node returns with an old copy of its folder | 0.3 s | 2.7 s |
| a node returns with damaged files | 0.4 s | 1.5 s |
| a leader's disk is full | 0.4 s | 3.9 s |

In the audit, the longest write took 0.6 s with one node's syncs taking 12 s (`slow-disks`), and about 2 s with one node held to 1,000 or 100 kbit/s (`one-thin-link`).
Under a flood, nodes told to stay under 128 MiB reached 111, and at the default of 512 they reached 240.
