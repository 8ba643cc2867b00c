# One cell for 24 nodes

## The problem

Twelve machines with two nodes each were three cells. Behind relays the interval stays at 16 ms, since no node hears every other's wish. So an overload did not make records cheaper, in the very cluster that we size for the fleet.

We built both remedies: no relays at that size, and an interval that grows behind them.

## One cell, which won

`hop_cost` was 12, from runs at 4,000 records a second a node. What a relay saves is packets, and what it costs is bytes, so the answer depends on how many records a node has in one interval. At the real peak that is 2,000 or more.
We ran 24 real nodes on six shared cores, with a long interval to reach that figure. Every record was right. The program had no link-time optimisation.

| records a node in each interval | three cells: µs a record, and bytes received | one cell |
|---|---|---|
| 200, one run | 20.9, 457 | 24.7, 412 |
| 2,000, two runs | 6.7 and 6.9, 399 and 406 | **5.8 and 5.8, 344** |

In the first row the median ack took 125 ms against 50, since acks behind relays wait for rides.

| 24 simulated nodes | three cells at 16 ms | three cells that stretch | one cell |
|---|---|---|---|
| loops about 75% busy: packets a record | 1.41 | 1.00 | 1.85 |
| the loops' time for it, µs | 1,148 | 1,045 | 1,051 |
| ack p50 / p99, ms | 45 / 68 | 62 / 98 | 37 / 55 |
| full loops: µs a record | 955 | 891 | 886 |
| ack p50 / p99 | 100 / 211 | 123 / 203 | 88 / 140 |
| a zone is lost beside a node at half speed: the longest wait, s, by seed | 2.5, 2.6, 2.1 | 3.9, **9.0**, 2.6, **8.0** | 1.5, 2.3, 2.1, 3.2 |

`hop_cost` is now 24, so up to 27 nodes are one cell. The price is a sixth more processor time at a tenth of the peak, when there is time to spare. Real links charge more for a packet than loopback does, and we have not run it on them.
Larger clusters have a cell or two fewer, which we did not measure. The simulator keeps 12, so that its scenarios of 24 nodes still have relays. One has the real setting: it loses a zone at 3,000 records a second, no request is relayed, and the longest wait is 0.42 s.

## Stretching behind relays, which lost

A node hears its whole cell, and one node of each other. So each told the other cells what its own cell's median node needed, and all used the most. That needed no new message, and all nodes agreed. The code is in `a655b18a`.

It saved 7 to 9% of the loops' time, and we had merged it before we ran the last row. A write behind relays takes about three intervals, which at 48 ms is most of the 200 ms at which a busy node cuts credit. We suppose that this is the cause, and did not trace it.
So clusters of over 27 nodes still keep a fixed interval.
