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
