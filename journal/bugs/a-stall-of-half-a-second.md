# With no fault at all, some partitions stalled for half a second

**Seen.** `fleet-256.toml` often reported a longest stall of 500 to 510 ms, while its p99 was 40 ms. So round a figure
had to be a timer. We suspected three: a producer's wait before it asks again, a node's wait for its map to catch up, and a
*handover* of leadership that times out.

**Found.** The nodes' logs showed that a run with no faults has about 90 handovers, some 3 s after it starts. We matched
each "moving a leader" with the successor's "leading":

| build | runs | handovers | never finished | longest stall |
|---|---|---|---|---|
| before successors waited | 1 | 94 | 3 | 499 ms |
| after | 20 | about 1,800 | 0 | 34 to 669 ms |

The word to take over often comes with a commit that the successor has yet to apply. It could not stand just then, and
dropped the word. The leader held its writes for `HANDOVER_TIME`, and then carried on. A successor now keeps the word for
150 ms (`take_over_soon`). That change was made before we had tied it to this stall.

The machine was busy, at load averages of 50 to 170, so the later stalls say little. None was close to 500 ms. Four more
runs, made side by side and without logs, stalled for 1 to 4 s. We have not repeated any of this on an idle machine.

**Not fixed: why there are 90 handovers.** One of the three nodes starts out leading none of the 256 partitions. Our
guess is that it leads the metadata group, so it opens its replicas first and asks for votes before the others have
theirs. The controller then evens things out.
