# The day's lost tenth, and what disks cost the peak

## The problems

1. A short `day.toml` had [become 9% dearer](values-for-the-benchmark.md#the-lighter-loop-against-the-base). We suspected overlapping intervals, and the judging of rows.
2. The real peak saved 200,000 records a CPU-second on disks with waits of seconds, and 235,000 with files in memory. The aims are 3 million a second, 300,000 and a p99 of 50 ms.
3. `key_seq` cost a fifth more, and 0.86 bytes across zones, where the aim is 0.78.

Builds took turns on 32-core AMD EPYC virtual machines, a new one for each table. They are release builds on real disks, unless it says otherwise. No record was wrong. A star marks a run from which the host withheld a core or more.

```sh
tidelog bench workloads/day.toml --set 'phase.*.seconds=6'
tidelog bench workloads/real-peak.toml --set fleet.values=json    # and with --set fleet.key_seq=true
```

## The day: a shorter interval

The profiles were alike, and no codec showed, so rows are not the cause. But entries, packets and the generator's own time had all grown by 5 to 10%. So we sampled the interval, from 8 to 22 s into the day.

| | thousand records a CPU-second | mean interval, ms | the peak's delivery p99 |
|---|---|---|---|
| 7f0ee24d | 34.5 / 33.3 / 33.3 | 21.1 / 20.4 / 20.7 | 36 / 36 / 37 |
| 7fc8ce6c | 32.1 / 30.5 / 30.7 | 19.3 / 19.3 / 18.7 | 36 / 37 / 38 |
| that, with no *hop* in a step's wait | 30.2 | 18.7 | 37 |

**It was 8% shorter, for the same waits.** An interval is what the budget leaves after all but the slowest twelfth of the passes. This day has many reshards, and passes that meet one often overrun.
With [overlapping intervals](overlapping-intervals.md) such a pass counted twice, at its interval's end and at its own. It also counted in full, where it had counted as one interval.

| | thousand records a CPU-second | mean interval, ms | p99 |
|---|---|---|---|
| 9c0ebaf2 | 26.0\* / 32.3 / 33.5 | 17.2\* / 18.7 / 19.1 | 43\* / 39 / 37 |
| it counts once (d0e44995), with the three changes below | 32.4 / 32.7 / 33.1 | 19.6 / 19.3 / 19.5 | 37 / 38 / 39 |

That gave back a third of the interval, and no time that we could measure. The last machine's host was busy throughout:

| | thousand records a CPU-second | mean interval, ms | p99 |
|---|---|---|---|
| 7f0ee24d | 28.6\* / 30.9 / 30.3 | 19.0\* / 19.9 / 19.8 | 38\* / 36 / 36 |
| it counts once | 24.9\* / 26.0 / 29.6 | 17.3\* / 18.2 / 18.5 | 52\* / 40 / 39 |
| **and for no more than its interval** | 31.1 / 26.6\* / 35.7 | 20.3 / 19.5\* / 21.9 | 37 / 60\* / 36 |
| and a step waits only for promises of its own interval, which was not kept | 31.4 / 29.2 / 27.8\* | 20.3 / 19.9 / 19.3\* | 38 / 37 / 47\* |

**The interval is back.** The cost seems level too, but the ranges are too wide to prove it.
Where every pass takes over 16 ms and over half of the budget, the interval now settles at that half, and no longer at its least. That is 18 ms for 16 by default, as it was before intervals overlapped. A target of 10 ms is not affected.

`day-readings` was not run. Its aims of 50,000 and 35 ms pull against each other, since [the interval is the only large lever](where-the-days-time-goes.md#the-roofline).

## The peak: disks are not dearer

**That was a wrong guess, from runs on different machines.** These are of 7fc8ce6c on one, a run each. Threads' cores are from 5 s of the peak.

| | on disk | in memory | on disk, with `key_seq` |
|---|--:|--:|--:|
| million saved a second | 2.93 | 2.97 | 2.31 |
| thousand records a CPU-second | 211 | 184 | 168 |
| delivery p99, s | 0.68 | 1.56 | 4.9 |
| how late the generator was at p99, s | 0.47 | 0.61 | 1.4 |
| the generator's cores | 13.8 | 13.9 | 15.1 |
| the loops' | 7.2 | 7.6 | 7.9 |
| workers'; writer threads' | 1.7; 1.6 | 1.7; 1.5 | 1.3; 1.2 |
| the log's thread | 0.5 | **2.8** | 0.4 |
| chunks; reads; snapshots | 0.6; 0.6; 0.2 | 0.6; 1.0; 0.2 | 0.4; 0.5; 0.2 |
| idle | 5.2 | 2.3 | 4.5 |

Files in memory cost more, probably since the kernel must clear and fill their pages. At 1.8 million a second, on a disturbed host, they cost 6% less.

The machine is simply full, and three things then make it worse:

- Readers that are late are served from files. That took the reading threads from about 0.5 cores to 1.6.
- Leaders that are late divide their requests by connection, and cut credit up to 50,000 times a second.
- The one disk takes 700 MB/s in 8,000 writes, and is busy for 64 to 83% of the time. In one run its writes took 4.6 ms in place of 0.9, and 2.35 million were saved.

**Without link-time optimisation the same peak saved 1.8 million,** since the generator then took 17 cores. `lto = "off"` also stops inlining within a crate. Earlier entries' figures from such builds are too low.

### The profile and the roofline

| of the nodes' 12.4 cores, at 2.93 million | |
|---|--:|
| the kernel, of which waking and switching threads is 1.0 | 3.1 |
| drafting entries, with the table of producers in flight | 1.1 |
| copies | 0.6 |
| intake; making and opening bundles; noting what is owed; acks | 0.2; 0.3; 0.1; 0.3 |
| checksums | 0.5 |
| applying producers' numbers; slicing blocks; packing them | 0.2; 0.2; 0.1 |
| the rest, of which no symbol has over 0.07 | 5.7 |

300,000 a CPU-second allows 10 cores. With batches at [their floor](a-lighter-loop.md#the-roofline), which is a ninth of 2.2 cores, the nodes would take 10.4. So the aim also needs fewer packets and pages, or fewer nodes.
A p99 of 50 ms has needed [about 21 cores in all](what-the-real-peak-costs.md#the-roofline), and nodes and generator take 26.

With `key_seq` a record takes 3.4 µs of a loop in place of 2.5. The key table's own symbols are 0.5 of that, and most of them wait for memory. Snapshots are 60 MB/s more.
The loops then run for two thirds of the time and wait for a core for a fifth, so the busiest are full. [A number and its digest](what-a-number-costs.md#options) put 0.78 across zones out of reach without a new format: it was 0.81 to 0.85.

## Three small changes

They were timed together, against 9c0ebaf2. Each has a measure of its own, but for the last.

| | before | after |
|---|---|---|
| million saved a second | 2.35 / 2.90 / 2.78 | 2.99 / 2.94 / 2.88\* |
| thousand records a CPU-second | 186 / 203 / 195 | 214 / 204 / 205\* |
| delivery p99, s | 4.4 / 0.9 / 2.7 | 0.5 / 1.4 / 1.2\* |
| with `key_seq`: million saved a second | 1.81 / 2.18 / 2.20 | 2.44 / 2.47 / 2.05 |
| thousand records a CPU-second | 138 / 157 / 163 | 170 / 172 / 152 |
| delivery p99, s | 5.8 / 5.3 / 4.8 | 3.4 / 3.3 / 5.0 |

| change | its own measure |
|---|---|
| **Idle disk threads sleep at once** (60e6d628). Their channel yielded several times first | The log's threads wait for a core for 0.7 s a second at the peak, in place of 1.0 to 1.4, and for 0.2 in place of 0.5 in the day. Those of chunks wait for 3 to 4, in place of 14 to 31. Part of that wait had no job behind it |
| **A batch's only record is decoded once** (9a6d0057) | `Appender::add` takes 288 / 293 / 330\* ns a record, in place of 319 / 324 / 331. That is under 1% of a node |
| A split bucket's rows are gathered in large steps (817b210a) | Not timed alone. Gathering was 2% of a node whose keys were mostly new |

**So all the peak's aims are still missed,** the rate narrowly and the wait by far.

## Not built

| | why |
|---|---|
| copying a record's front from its batch | Decoding once gave a tenth of drafting, and we reckon less for this |
| four times the memory for recent entries, and no backlog for a busy disk | Tried in one run, from which the host withheld nine cores. It showed nothing |
| slices of files' blocks for late narrow readers | Each would read and walk the chunk that about three now share |
