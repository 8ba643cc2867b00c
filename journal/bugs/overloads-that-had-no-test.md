# Waits in an overload that had no test

Each now has one. None is fixed.

**A reshard with large key tables.** The simulator shows it on nodes that take 20 µs over each byte, with pieces of 32 kB. A light write waited up to 19 s, and under 3 s without the split.
In the run that was traced, the nodes were so busy that they took each other for down, and the split was rolled back. Real nodes may have had another cause.

| attempt | seeds of 20 that waited over 5 s |
|---|---|
| none | 16 |
| a piece may go unanswered for 6.4 s before it is sent again, not 1.6 | 17 |
| that, and for at least 1.6 s | 17 |
| light callers pass the brake, as they pass a busy disk's queue | 15 |

**Twelve machines that lose a zone.** A busy node grants credit by a pool's whole wait, commit included. At 300 ms a pool then settles below the 600 kB a second that each needed. A unit test shows that much. Whether it caused the wait needs the machines again.
To subtract the usual round trip was considered. But that is measured too long just after an outage, when the cut matters most.

**Gateways that return.** A thousand simulated ones lose their connections at once, and another stream's write waits for seconds.

**16,384 partitions, and late checkpoints.** Both need real processes that are short of time: [`overloads.py`](../../tests/known-issues/stalls/overloads.py). Simulated nodes with 512 partitions refused nothing.
Each had a likely cause that is now fixed: [queues outside the window](a-queue-in-trouble-escaped-the-window.md), and [a needless call](numbered-records-waited-for-the-settings.md).
But with 16,384 partitions and under two cores for six nodes, the rate still fell to next to nothing in two runs of three, as it did in all three without that fix. With three cores a backlog was left in four runs of four with the fix, and in two of four without it. The machine was too busy to tell whether that is chance.

**Sixty producers on syncs of 100 ms and links of 150 Mbit/s** [once held light writes for 15.8 s](../promise-checks.md) around faults. That load, with a node's death, is now `a_node_dies_while_sixty_gateways_flood_slow_syncs_and_narrow_links`. It kept to 5 s on all seven seeds that were played. The real run was not repeated.
