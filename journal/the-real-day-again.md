# The real day, again

The [first real day](a-hundred-machines.md), on 100 machines, saved 2.76 of 3 million records a second and had a p99 of 55 s. Since then writes move
[in bulk](the-write-path.md), nodes relay within cells, and a busy node [writes each record once](shared-files.md). These two runs say what that has bought.

## The runs

`day.toml --rate-scale 10`, which is 40 to 600 MB/s, at `8b427c3`. There were 132 two-core servers in three zones, and 76 two-core machines with two workers each. Their traffic went through
tunnels on those same cores. One run of each, one after the other on the same cluster. Neither had a fault, or an error in 263 million records delivered to three groups.

| | 500 pools | 50,000 connections, `linger` 200 ms |
|---|---|---|
| saved a second at the peak | 3,000,000 | 2,982,000 |
| **reshard wait p99** | **110 ms** | 1,221 ms |
| delivery p50 / p99 at night | 41 / 87 ms | 88 / 253 ms |
| on the ramp | 36 / 93 ms | 162 / 338 ms |
| at the peak | 38 / 112 ms | 225 / 1,171 ms |
| in the evening | 36 / 89 ms | 208 / 3,015 ms |
| ack p99 at the peak | 145 ms | 1,270 ms |
| the longest stall | 0.9 s | **9.7 s** |
| a reshard's pause, p50 / p99 | 69 / 381 ms | 422 / 9,110 ms |

The aims were 100 ms for the first, and the linger plus 100 ms for the second. **Both are missed.** Only the second column is like the first real day, and that had fewer servers, a longer linger and a power loss.

## What they show

- With pools, the wait hardly depends on the load: 87 ms at a fifteenth of the peak, and 112 at the peak. So it is the hops and their intervals, and perhaps these machines' noise, and not a queue.
  We have not measured the floor that a program passing the same packets would get.
- With 50,000 connections the aim held up to about 1.5 million a second. Near the peak the median machine was at 100% CPU, tunnels included, and the waits went on growing into the evening's merges.
  Some merges held their range for over 9 s with every node up. We did not find out why then. [It was the benchmark's arithmetic.](late-gateways.md)

## Power loss

The new disk format was also tried under real power losses, at the same commit: `power-loss.toml --rate-scale 4` on seven machines, with three losses of one machine and four of all seven. All 11.1 million records were
read back afterwards, once and in order. Three of the seven nodes had shared files at the end. We did not repeat the run with a sync taken out, which is what shows that the test can fail.
