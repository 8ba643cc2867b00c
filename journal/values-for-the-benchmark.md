# Values for the benchmark

## The problem

Every record of the benchmark must say which van sent it, its number and when it was due, and carry a check. Those were 24 binary bytes in front of the JSON, and the key was not the van's name.
No van sends that, and a codec for text finds no shape in it. So the benchmark could not judge packing.

## The options

| where the checker's numbers go | cost | verdict |
|---|---|---|
| binary, in front | 24 bytes, which defeat a codec for text | kept as `readings`, so that old figures still compare |
| fields of the JSON | about 60 bytes of text, and 12 or so once packed | chosen for `json` |
| nowhere: readers make each value again, and compare | making one took 6% of the producers' time, and there are three readers. The time would have only the reading's milliseconds | not built |
| a header | about 12 bytes that no codec sees | chosen for `values_file`, whose values must stay as they are |
| `key_seq` and the record's timestamp | no extra bytes, but every run would pay for key tables | not built |

**`json` flatters ratios a little, and burdens rates.** Its values are a fifth longer than `readings`, so a link carries more for each record, and a ratio has more to divide by. Its check is four bytes that nothing can pack. Compare `json` only with `json`.

## The base

Commit 7f0ee24d has the new values and the old data path. One profile of it, at 600,000 readings a second on three nodes of a very busy machine, with files in memory:

| share of a node's loop | % |
|---|--:|
| the kernel, mostly sockets | 13 |
| the shell around the node | 3 |
| codecs, by the symbols over 0.5% | 9 |
| copies | 7 |
| all else, of which no symbol is over 4% | 68 |

**We had expected more from moving sockets off the loop.** On loopback that can free a sixth of it at most, since large sends are on other threads already. Most is bookkeeping for each batch. A real link may differ.
The benchmark's own code is 17% of its producers' time and 6% of its readers'. The rest is the client library and the kernel.

## Rows, columns and buckets against the base

7f0ee24d and 196ec1c2 took turns on a quiet 32-core AMD EPYC, with real disks. Each cell has three runs, and no record was wrong. **The host starved the base's first,** and disturbed the new build's last a little.

```sh
tidelog bench workloads/real-peak.toml --set fleet.values=json    # and with --set fleet.key_seq=true
tidelog bench workloads/day.toml --set 'phase.*.seconds=6'
```

| | base | new | target |
|---|---|---|---|
| **real peak:** million saved a second | 1.73 / 2.40 / 2.36 | 2.70 / 2.61 / 2.31 | 3 |
| thousand records a server CPU-second | 116 / 138 / 135 | 196 / 184 / 172 | 300 |
| bytes on links | 4.23 / 4.29 / 4.34 | 2.08 / 2.09 / 2.04 | 2.2 |
| across zones | 0.86 / 0.82 / 0.82 | 0.77 / 0.78 / 0.76 | 0.78 |
| delivery p99, s | 11.7 / 4.5 / 5.1 | 2.6 / 2.7 / 4.5 | 0.05 |
| **with `key_seq`:** million saved a second | 0.41 / 1.80 / 1.82 | 1.95 / 2.13 / 1.91 | 3 |
| thousand records a server CPU-second | 56 / 110 / 107 | 136 / 142 / 132 | 300 |
| bytes on links | 3.95 / 4.26 / 4.28 | 2.21 / 2.24 / 2.19 | 2.2 |
| across zones | 1.40 / 0.93 / 0.89 | 0.87 / 0.85 / 0.85 | 0.78 |
| delivery p99, s | 20.1 / 8.1 / 10.0 | 6.1 / 4.8 / 8.7 | 0.05 |
| **random values, a short day:** thousand records a CPU-second | 34.3 / 34.9 / 32.0 | 34.3 / 33.3 / 32.5 | no worse |
| the peak's delivery p99, ms | 36 / 37 / 38 | 37 / 37 / 37 | no worse |

The short day missed its bound on the number of partitions in all six runs, probably since its phases were so short.

**The links are halved, and nodes save 1.35 times as much for their time. One machine still falls behind.** The rate rose by only a tenth, so the nodes now take about 14 of the 32 cores.
The generator probably has the rest, since it now cuts each value once and prints it three times. That is inferred: no profile was taken. So profile the generator first, and then lighten the batches.

## The lighter loop against the base

7f0ee24d and c89fce0a took turns in the same way, with real disks and without link-time optimisation. No record was wrong. The host disturbed the base's third run, and the new build's second and third.

| | base | new | target |
|---|---|---|---|
| **real peak:** million saved a second | 2.39 / 2.25 / 2.18 | 2.83 / 2.95 / 2.19 | 3 |
| thousand records a server CPU-second | 140 / 136 / 126 | 198 / 208 / 179 | 300 |
| bytes on links; across zones | 4.33; 0.85 | 2.06; 0.77 | 2.2; 0.78 |
| delivery p99, s | 3.7 / 4.7 / 4.5 | 1.6 / 1.2 / 5.8 | 0.05 |
| **with `key_seq`:** million saved a second | 2.03 / 1.48 / 1.62 | 2.51 / 2.01 / 2.08 | 3 |
| thousand records a server CPU-second | 117 / 103 / 98 | 168 / 150 / 152 | 300 |
| bytes on links; across zones | 4.29; 0.90 | 2.17; 0.86 | 2.2; 0.78 |
| delivery p99, s | 6.2 / 10.6 / 11.4 | 3.8 / 5.2 / 5.3 | 0.05 |
| **random values, a short day:** thousand records a CPU-second | 34.0 / 34.6 / 31.2 | **31.0 / 30.9 / 31.3** | no worse |
| the peak's delivery p99, ms | 36 / 37 / 36 | 36 / 37 / 37 | no worse |

**A CPU-second carries half as much again as the base's, where the aim is twice.** With files in memory [the same peak](a-lighter-loop.md#timings) saved 3 million a second, so those runs flatter it.

**The short day has become 9% dearer.** It was level at 196ec1c2. [Its interval had become shorter](the-day-and-the-peak-again.md), and files in memory do not flatter the peak after all.
