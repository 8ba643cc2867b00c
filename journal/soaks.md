# An hour of faults

Nine nodes go through twenty days of three minutes, from 1,000 to 12,000 records a second, and keep 512 MB of the stream. In `soak.toml` twelve kinds of fault
take turns, 216 in all, and some kill or wipe nodes. That would hide a slow leak, so `soak-no-restarts.toml` has only faults that a process lives through.

```sh
tidelog bench workloads/soak.toml --report soak.html
tidelog bench workloads/soak-no-restarts.toml
```

## The first hour, on a busy machine

This is one run of `soak.toml` on `ae9185a`, on four cores of a machine whose load average was 40 to 230.

**No record of 23.4 million was lost, doubled or reordered, through 216 faults.**

**It failed its time limit once.** Writes resumed 6.5 s after one full disk. In that minute three other clusters restarted on the same disk, and
[held it up for 16 s](bugs/checking-files-held-up-a-restart.md). After every other fault it was at most 2.4 s.

The most in each ten minutes, from a look at `/proc` and the folders every 30 s:

| minutes | 0 | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|
| the largest node, MB | 87 | 86 | 87 | 85 | 85 | 107 |
| one node's open files | 341 | 370 | 377 | 368 | 379 | 352 |
| all nodes' folders, MB | 2,009 | 2,280 | 2,112 | 2,126 | 2,330 | 2,116 |

All three level off. But every node is killed once a day here, so a leak that takes longer than three minutes to show would be missed in memory and
open files. Only the disk's figure covers the whole hour.

## A check that can fail

That table was judged by eye. Now the benchmark samples all three itself, and holds the last third of the run against the middle one. We first meant to compare
peaks. But the 107 above is a quarter over its neighbours, and even a leak from nothing makes only a half. So it compares means, and the bound is 1.1.
At 90 MB, that catches a leak of about 30 MB an hour.

`soak-no-restarts.toml` was added then. These runs were all on a machine whose load average was about 100:

| growth of | memory | open files | disk |
|---|---|---|---|
| 90 s on three nodes | 1.09 | 1.00 | 0.99 |
| the same, leaking 400 kB, a descriptor and a file of 1 MB each second | **1.26** | **1.31** | **1.42** |
| no restarts: 18 minutes of days of 90 s, 60 faults | 1.04 | 0.98 | 1.04 |
| no restarts: 27 minutes of the usual days, 96 faults | 0.99 | 1.00 | 1.03 |

The last two had no errors, and writes resumed within 2.6 s. The largest node peaked at 114 MB.

To magnify any leak for each partition, we had three nodes roll 4,419 times in 15 minutes. They crept from 44 to 55 MB, which looked like one. So we counted what was
allocated, through 7,648 rolls. From the third minute on that stayed between 12 and 14 MB, while the process crept as before. The creep is the allocator's.
Retention in those two runs was so short that it overtook a consumer group, so they say nothing about delivery.
One such run counted 3 duplicates. [The checker does that when members fail](bugs/duplicates-that-were-not.md#members-that-fail).

## Both hours, on an idle machine

Each workload ran once on `74e4b5b`, alone on an eight-core machine. Both passed: 23.4 million records, no errors.

| | `soak.toml` | `soak-no-restarts.toml` |
|---|---|---|
| reshards | 4,192 | 4,695 |
| the longest until writes resumed | 2.5 s | 2.4 s |
| the largest node's memory in each third of the hour, MB | 66, 71, 76 | 80, 92, 99 |
| its peak | 109 | 130 |
| open files | 299, 332, 312 | 319, 338, 337 |
| all disks, MB | 1,854, 2,162, 2,187 | 1,900, 2,289, 2,343 |

Files and disk level off. **Memory is within the limit of a tenth, but it was still rising,** by 7 to 8% from the second third to the last. It rises as much where nodes restart every three
minutes, which points away from a leak and towards something that they load. The live heap was steady through the 7,648 rolls above. We do not know the cause, and a longer run should settle it.

## Release 0.2

**It has had 45 minutes of faults, and not the hour.** The hour was begun on `0aa344e`, and its machine was lost after 38 minutes, with everything on it. We do not know why.
The run below used 1.1 of its machine's 32 GB after 36 minutes, which points away from the program. By then `6a6eedd` had replaced that commit, and there was no time for another hour.

Each is one run of `soak.toml` with fewer days (`--set repeat=N`), alone on an eight-core machine. None lost, doubled or reordered a record.

| | `a7e7c0a` (with `5d9e795`'s change to Kafka's metadata), 15 minutes | `24277a6`, 24 minutes | `6a6eedd`, 45 minutes |
|---|---|---|---|
| records | 5.8 million | 9.4 million | 17.5 million |
| faults | 58 | 93 | 175 |
| the longest until writes resumed | 1.8 s | 1.3 s | 1.7 s |
| the largest node's memory in each third, MB | 79, 87, 101 | 85, 90, 93 | 86, 90, 94 |
| open files | 207, 330, 354 | 260, 340, 346 | 293, 348, 328 |
| all disks, MB | 1,045, 2,048, 2,065 | 1,425, 2,085, 2,127 | 1,731, 2,118, 2,126 |
| result | **failed:** memory grew by 17% | passed | passed |

The first was still filling its disks in its middle third, so it may only have been too short. **Memory still rises,** by 4% from the second third to the last, and we still do not know why.
We had guessed at the entries that compacted logs keep, but `6a6eedd` bounds those by their size. `soak-no-restarts.toml` was not run.

`chaos.toml` passed once on `6a6eedd` and twice on `0aa344e`, on the same kind of machine. Writes resumed within 2.2 s. On `a7e7c0a`, `overload.toml` and `stale-maps.toml` passed, and so did
`pause-at-peak.toml` and `cut-at-peak.toml` at a fifth of their rate, with fewer clients and readers.

[A profile of the heap](bugs/memory-rose-in-the-soaks.md) has since found a cache and a buffer that took hours to fill.

## A whole hour with the safeguards

One run of `soak.toml`, unchanged, on `c5236875`. The data was in memory-backed folders, and the machine's load average was 60 to 300 on 32 cores, so its delays say little. **It passed.**

| | |
|---|---|
| records | 23.4 million, none lost, doubled or reordered |
| faults | 216 |
| the longest until writes resumed | 1.4 s |
| the longest wait for an ack | 4.2 s |
| the largest node's memory in each third, MB | 86, 87, 96 |
| its peak | 129 |
| open files | 312, 337, 328 |
| all disks, MB | 1,821, 2,136, 2,166 |

**Memory still rises in the last third,** by 9.6%, where the bound is 10%. Letting go of entries that were read back has not ended that. The machine grew quieter in that third, and its last five minutes have no restarts. This run was not profiled.

## Another whole hour

`soak.toml` again, unchanged, on `627ede0b`, with its data in memory-backed folders on a busy machine. **It passed.** No record was lost, doubled or reordered through 216 faults, and writes resumed within 1.3 s.
The worst growth of the footprint was 6.4%, against a bound of 10%, and memory peaked at 119 MB.
