# Timing the day and its faults

Each table is from one otherwise idle 32-core virtual machine, with release builds, in the order run. No run lost, doubled or reordered a record.
Waits are p99s in ms, and delivery is the worst phase's. *Withheld* is the CPU-seconds that the host kept from the machine during the run.

## The day, with packed blocks

| commit | reshard wait | delivery | records a CPU-second | disk bytes for each saved | withheld |
|---|---|---|---|---|---|
| cec5bfce | 37 | 35 | 25,000 | 6.9 | 2 |
| 3c0f39fd | 42 | 37 | 27,500 | 3.9 | 2 |
| 3c0f39fd, `day-readings` | 43 | 39 | 25,400 | 1.8 | 1 |
| cec5bfce | 36 | 35 | 26,300 | 7.1 | 105 |
| 3c0f39fd | **97** | **92** | 22,200 | 3.9 | 1,017 |
| cec5bfce | 47 | 49 | 24,300 | 6.9 | 268 |
| 3c0f39fd | 44 | 41 | 26,900 | 3.9 | 72 |

The bytes fell by over two fifths, and the cost hardly moved. The night's median rose from 16 to 19 ms.

## The day, with steps that end on arrival

| commit | reshard wait | delivery | in the first night | records a CPU-second | disk bytes for each saved | withheld |
|---|---|---|---|---|---|---|
| cec5bfce | 37 | 35 | 26 | 25,000 | 7.0 | 1 |
| 26767fbf | 44 | **117** | 35 | 31,700 | 3.7 | 453 |
| cec5bfce | **77** | **76** | 26 | 22,500 | 6.8 | 382 |
| 26767fbf | 37 | 45 | 36 | 35,400 | 3.7 | 28 |
| cec5bfce | 37 | 35 | 26 | 26,600 | 6.9 | 1 |
| 26767fbf | 38 | 38 | 35 | 37,700 | 3.7 | 9 |

A CPU-second carries 1.4 times as many records, and the ranges do not overlap. The reshard wait has not moved, and the night's p99 is 9 ms longer.
The 117 ms was in the second night, in which the nodes were charged 191 CPU-seconds, against 73 and 75 in the other runs. We blame the host, but did not record when it withheld.
Both newer builds take 6 to 12 s longer for a whole run than cec5bfce, outside the phases. That is not traced.

## Faults, and the numbered ramp

| commit | workload | reshard wait | delivery | writes resumed after each fault, ms | withheld |
|---|---|---|---|---|---|
| cec5bfce | `crash-at-peak`, short | | 40 | 115 | 8 |
| 590ba09c | `numbered-ramp` | **82** | **72** | | 2 |
| 590ba09c | `crash-at-peak` | 100 | 81 | 179 to 337 | 558 |
| cec5bfce | `pause-at-peak`, short | | 43 | 1,033 | 1 |
| 590ba09c | `numbered-ramp` | **62** | **59** | | 0 |
| 590ba09c | `pause-at-peak` | 506 | 293 | 371 to 448 | 7 |
| cec5bfce | `cut-at-peak`, short | | 44 | 1,096 | 1 |
| 590ba09c | `numbered-ramp` | **55** | 49.9 | | 0 |
| 590ba09c | `cut-at-peak` | 494 | 220 | 353 to 421 | 2 |

The whole runs have twelve faults each. With their splits and merges counted too, writes resumed within 354, 490 and 440 ms.

The short runs had `--set phase.peak.seconds=20 --set 'event.*.count=2' --set 'event.*.over=7'`. **All three failed,** since that left the second fault no reshard to catch.
So each has one fault, and its delivery cannot be compared with a whole run's. Their reshard waits were not kept.

A pause or a cut now costs about 0.4 s, where it cost 1 s. Every kill was slower than the old build's one, but on a busy host: whole runs of both on a quiet one would settle that.
