# Where the real day's time goes

## The questions

The real day falls behind on twelve eight-core machines. [We took their links for the limit](twelve-machines.md), from averages. One machine cannot check that, since it has no links and cannot carry the rate.

1. In each phase, how much of each machine's time is computing, sending, on disk and waiting?
2. Do all machines fall behind, or a few? Why those?
3. What changes with `key_seq`, which the real day has never had on separate machines?

The smallest cluster that answers them is the target's twelve servers, and sixteen machines for the load: with eight, the load's own links made the tail.

## The runs

These are of `9d3d730a`, before any work on speed: `day-readings.toml --rate-scale 10`, with two nodes on each server, three zones and no object store. Each is one run of 263 million records, and none was lost, doubled or reordered.
The machines were virtual, 2 ms or more apart, and their traffic went through tunnels on their own cores. That is slower than a real network, and their hosts were busy.

`scripts/sample-machine` ran on each, and `scripts/where-time-goes` made the tables.

- A log never finishes, so we say that a machine has *finished* a phase at the first second, from the phase's end on, in which it slows no producer for a backlog.
- Shares are from the phase's start until 90% had finished. Those of the eight cores are means, and the other rows medians. The highest machine is in brackets.
- *Outside the nodes* is nearly all the tunnel, so it is the cost of sending. The sampler takes under 1%.

### Without `key_seq`

|  | night, 15 s | ramp, 60 s | peak, 20 s | evening, 60 s | second-night, 40 s |
|---|---|---|---|---|---|
| saved of offered, million a second | 0.20 of 0.20 | 1.59 of 1.60 | 2.90 of 3.00 | 1.64 of 1.60 | 0.20 of 0.20 |
| half, 90% and all had finished after, s | 15 / 15 / 15 | 60 / 60 / 60 | 38 / 38 / 38 | 60 / 60 / 60 | 40 / 40 / 40 |
| ack p50 / p99, ms | 68 / 208 | 95 / 309 | 141 / 2,540 | 123 / 4,489 | 53 / 111 |
| delivery p50 / p99, ms | 48 / 177 | 75 / 274 | 117 / 2,490 | 99 / 4,424 | 27 / 81 |
| cores: loops, % | 6 (8) | 12 (15) | 16 (20) | 13 (16) | 5 (7) |
| cores: the nodes' other threads, % | 1 (2) | 4 (5) | 6 (8) | 4 (6) | 1 (2) |
| cores: disk threads, % | 1 (2) | 2 (3) | 3 (3) | 2 (3) | 1 (1) |
| cores: outside the nodes, % | 16 (21) | 20 (23) | 20 (23) | 20 (22) | 17 (22) |
| cores: withheld by the host, % | 19 (37) | 11 (35) | 10 (24) | 8 (29) | 5 (15) |
| cores: idle or waiting for the disk, % | 57 (70) | 51 (60) | 46 (56) | 53 (59) | 71 (79) |
| its busier loop is busy, % | 28 (35) | 53 (70) | 75 (89) | 61 (73) | 20 (30) |
| its disk is busy, % | 19 (22) | 21 (26) | 22 (28) | 21 (29) | 11 (16) |
| it writes, MB/s | 7 (9) | 40 (45) | 66 (73) | 42 (51) | 7 (8) |
| it sends, MB/s | 19 (23) | 137 (149) | 223 (239) | 146 (166) | 21 (26) |

The reshard wait's p99 was 2.9 s, and the longest wait for an ack 8.1 s.

### With `key_seq`

|  | night, 15 s | ramp, 60 s | peak, 20 s | evening, 60 s | second-night, 40 s |
|---|---|---|---|---|---|
| saved of offered, million a second | 0.20 of 0.20 | 1.40 of 1.60 | 2.60 of 3.00 | 1.94 of 1.60 | 0.20 of 0.20 |
| half, 90% and all had finished after, s | 15 / 15 / 15 | 72 / 115 / 118 | 20 / 55 / 58 | 60 / 60 / 60 | 40 / 40 / 40 |
| ack p50 / p99, ms | 66 / 247 | 154 / 9,044 | 7,176 / 13,369 | 6,357 / 18,219 | 59 / 122 |
| delivery p50 / p99, ms | 45 / 186 | 133 / 8,978 | 7,143 / 13,304 | 6,324 / 18,219 | 34 / 95 |
| cores: loops, % | 7 (9) | 15 (19) | 17 (22) | 16 (21) | 6 (9) |
| cores: the nodes' other threads, % | 1 (2) | 4 (6) | 5 (7) | 4 (6) | 1 (2) |
| cores: disk threads, % | 1 (1) | 2 (3) | 2 (3) | 2 (3) | 1 (2) |
| cores: outside the nodes, % | 17 (20) | 18 (22) | 18 (22) | 18 (23) | 17 (22) |
| cores: withheld by the host, % | 20 (42) | 10 (22) | 8 (21) | 8 (16) | 10 (16) |
| cores: idle or waiting for the disk, % | 54 (65) | 50 (71) | 50 (91) | 51 (81) | 64 (75) |
| its busier loop is busy, % | 29 (41) | 75 (86) | 85 (97) | 80 (91) | 26 (40) |
| its disk is busy, % | 19 (27) | 22 (26) | 22 (25) | 23 (32) | 17 (19) |
| it writes, MB/s | 9 (12) | 59 (73) | 75 (87) | 65 (77) | 11 (12) |
| it sends, MB/s | 19 (22) | 169 (185) | 208 (248) | 167 (195) | 23 (28) |

The reshard wait's p99 was 11.3 s, and the longest wait for an ack 18.7 s.

## The limit

The load is paced, so the day cannot take under its 195 s, and both runs ended on time. What can be late is the peak: its 20 s took **38 s, and 58 s with `key_seq`.**

The peak is 60 million records. The least time for them on twelve such machines is the largest of these:

| resource | a machine's share of the peak | it can do | least time |
|---|---|---|---|
| link, with today's bytes | 4.9 GB: 245 MB/s was a typical machine's rate while it kept up | 230 to 365 MB/s; the most here was 309 | 13 to 21 s |
| link, if each record crossed it packed, at 80 bytes: two copies and three readers | 2.0 GB | the same | 5 to 9 s |
| two loops | about 30 s of work: 16% of eight cores, measured at a mean of 2.6 million a second | 2 s a second | 15 s |
| all cores, with the tunnel | about 85 s | 8 s a second | 11 s |
| disk | 1.6 GB | 620 MB/s or more | 3 s |

So today's design needs 15 to 21 s of its 20, and has no slack at all. With packed records the hardware's limit is about 7 s, and the runs took five and eight times that.
A request needs about four round trips and a sync, or some 10 ms. The typical one at night took 27 to 48.

## Why the last were last

**No machine was short of cores or of disk.** Half of the cores idled at the peak, and the disks were a quarter busy. A node has one loop, and that was the resource that filled.

**The tail began at machines whose hosts withheld their cores, and our own remedy spread it.**

- Without `key_seq`, the cluster carried 3 million a second for the peak's first 13 s, with most links at 220 to 260 MB/s, though one node had been quarantined in the ramp. Then the hosts of three machines withheld 31 to 37%. Their loops went to 91 to 96%, and their commits from about 40 ms to 100 to 130.
  The controller quarantined both nodes of one, which then saved nothing for over 8 s while its loops were 6% busy. The other eleven had no room for its share.
- With `key_seq`, producers were first slowed at about 2.2 million a second, 20 s before the peak. One machine had been quarantined early in the ramp, and another followed when its host withheld up to 44%.
  **For about 40 s, two machines of twelve did nothing,** and their hosts had by then mostly given the cores back. Six or more of the other ten had a loop that was 90% busy or more.
- Those moves are reshards, and with `key_seq` each copies a key table on the loop. The ramp had 154 rolls, against 17 without, and the pause of a reshard had a p99 of 2.6 s, against 0.5.
- All machines finish the peak together without `key_seq`, because every producer writes to every leader. One slow leader backs up every entry node, so the time from 90% to the last says little here. The commit wait by machine says much more.

**We had guessed the links, and that was half of it.** They were as full as before, but ten machines later sent up to 309 MB/s each to catch up. So the loops gave out first here.
A limit of this method: a sample's `steal` and a loop's being busy overlap, since a loop that is withheld counts as busy.

## What to do about it, in order

1. Give each loop less to do, and the links too: pack records once, and lighten batches. At 75% in a quiet second, a host that withholds a quarter fills it.
2. Move a slow machine's work in proportion, and give it back soon. A machine at two thirds of its speed is worth more than none.
3. Make a reshard's cost on the loop independent of its keys, since every remedy is a reshard.
