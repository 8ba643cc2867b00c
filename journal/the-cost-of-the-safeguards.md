# What the fixes cost

Each bug's own file gives its cost in availability and formats. This is their sum in speed: `tidelog bench workloads/day.toml` on an idle machine
of 32 cores, release 0.2 and the fixes in turn, three times each. 054658f has the fixes, but not those that their second readers made.

| | 0aab3ce | 054658f |
|---|---|---|
| reshard wait p99, ms | 37.4, 36.9, 36.6 | 37.6, 36.9, 37.1 |
| records a server CPU-second | 28,700, 29,400, 30,000 | 28,900, 28,700, 28,000 |
| disk bytes a saved byte | 6.00, 6.05, 5.92 | 6.09, 6.01, 6.11 |
| records lost, doubled or reordered | 0, 0, 0 | 0, 0, 0 |

The wait is unchanged. The median cost is 2% worse, which is within the spread of either build. Nothing was tuned.
Topics, object stores and large key tables have costs of their own, which this workload does not show.

The same again, once most of the second batch was in. No run had an error.

| | 0aab3ce | 23d386bb |
|---|---|---|
| reshard wait p99, ms | 36.9, 36.6, 36.6 | 37.1, 37.1, 37.6 |
| records a server CPU-second | 29,000, 29,400, 29,800 | 29,000, 29,100, 27,600 |
| disk bytes a saved byte | 5.94, 6.16, 6.06 | 6.06, 6.00, 6.08 |

By the medians the wait is 0.5 ms longer, and a CPU-second saves 1% fewer records.

And with all but the last of the fixes. No run lost, doubled or reordered a record, but **two of each build's three missed the workload's expectations.**
The machine was shared this time, as the last row shows.

| | 0aab3ce | 41fc24cb |
|---|---|---|
| reshard wait p99, ms | 47.4, 62.7, 87.0 | 164.9, 40.7, 37.1 |
| records a server CPU-second | 27,700, 26,100, 26,800 | 22,300, 23,200, 27,500 |
| disk bytes a saved byte | 5.91, 5.93, 6.17 | 5.93, 6.12, 6.11 |
| worst phase's ack p99, ms | 48, 83, 48 | 3,572, 57, 38 |
| time that its cores waited for the host, s | 22, 30, 29 | 337, 118, 3 |

By the medians a CPU-second saves 14% fewer records, and the wait is no longer. The two slow runs are those whose cores waited most, and the undisturbed one is as fast as 0.2.
So this does not tell the fixes' cost from the noise. It was not repeated, and nothing was tuned.

## The first fixes to bfbccf96

The same day, on another idle machine of 32 cores, in turn. 57dae422 lacks the last fixes to Kafka's producers, salvages and backups. Every run met its limits, and none lost, doubled or reordered a record.

| | bfbccf96 | 57dae422 |
|---|---|---|
| reshard wait p99, ms | 38.1, 37.4, 39.9 | 37.6, 37.4, 40.7 |
| worst phase's delivery p99, ms | 36.4, 35.8, 37.6 | 36.1, 36.1, 46.6 |
| records a server CPU-second | 26,600, 27,500, 26,300 | 26,100, 25,100, 25,600 |
| disk bytes a saved byte | 6.11, 6.06, 6.09 | 7.12, 7.02, 6.99 |
| time that its cores waited for the host, s | 43, 5, 112 | 6, 22, 52 |

The wait is no longer. A CPU-second saves 4% fewer records, and 15% more is written to disk. Which fix writes that was not traced.

## All the fixes to bfbccf96

The same day again, in turn. c441165d lacks four small changes, none on a healthy cluster's path. No run lost, doubled or reordered a record.
**The machine's host was busy during the last three runs, and each of those missed its limits:** one of bfbccf96's, and two of c441165d's. They are in brackets, and say little about the code.

| | bfbccf96 | c441165d |
|---|---|---|
| time that its cores waited for the host, s | 4, 3, (1,128) | 3, (1,095), (650) |
| reshard wait p99, ms | 37.4, 37.4, (212) | 36.6, (3,801), (158) |
| worst phase's delivery p99, ms | 35.8, 35.8, (774) | 34.8, (5,865), (157) |
| longest stall, ms | 225, 94, (450) | 66, (9,213), (394) |
| records a server CPU-second | 26,500, 27,400, (16,400) | 25,400, (15,500), (15,200) |
| disk bytes a saved byte | 6.01, 6.09, (4.62) | 6.93, (5.55), (6.16) |

The one quiet run agrees with the three above: the wait is no longer, a CPU-second saves 4 to 7% fewer records, and 15% more is written to disk.
Whether the stall of 9 s came from the host alone, or the newer code takes starvation worse, one run cannot show.

## Under faults and floods

The same way, with the second batch of fixes. Every run met its workload's limits, and none lost, doubled or reordered a record.

| | commit | 0aab3ce | with the fixes |
|---|---|---|---|
| crash-at-peak: writes resume after, ms | 72537a56 | 301, 326, 694 | 356, 350, 345 |
| crash-at-peak: records a CPU-second | 72537a56 | 45,800, 44,100, 44,800 | 41,200, 40,200, 44,100 |
| stale-maps: the storm's ack p99, ms | 72537a56 | 532, 557, 465 | 559, 631, 512 |
| stale-maps: records a CPU-second | 72537a56 | 8,200, 8,700, 8,700 | 7,600, 7,500, 7,900 |
| overload: longest stall in the flood, s | 72537a56 | 2.6, 2.2, 3.1 | 3.6, 2.5, **6.2** |
| the same, once callers [took turns](bugs/votes-queued-behind-records.md) | 6f53c2e5 | 2.3, 2.9, 3.6 | 2.4, 3.1, 2.9 |
| overload: longest stall before the flood, ms | 6f53c2e5 | 74, 154, 94 | 185, 192, 156 |
| pause-at-peak: writes resume after, ms | 6f53c2e5 | 1,183, 1,134, 1,141 | 1,116, 1,153, 1,261 |
| pause-at-peak: records a CPU-second | 6f53c2e5 | 46,200, 48,300, 47,200 | 43,700, 46,000, 47,700 |

So the fixes take 3 to 13% off the records saved for each CPU-second, by the medians. deep-history.toml gave no result on either build: we allowed it 220 s, which is less than it needs.
