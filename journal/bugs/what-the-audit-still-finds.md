# What the audit still finds (not fixed)

These runs had eight cores of a machine whose load average was 105 to 240. None lost, doubled or reordered a record.

| commit | seed | passed | failures |
|---|---|---|---|
| `e2bb556` | 8101 | 56 of 61 | Writes waited 5.8 to 8.7 s in four scenarios, all in the minute when [other clusters filled the disk](checking-files-held-up-a-restart.md). In `all-disks-slow`, one waited 5.3 s during a merge, with nothing to excuse it. |
| `e2bb556` | 8102 | 60 of 61 | `overload-by-many` had four elections. |
| `854a256` | 8201 | 59 of 61 | In `secured-crowd`, writes waited over 7 s after a SIGTERM. In `crowd-in-a-storm`, a reader went 1.85 s without printing a checkpoint, against 1.5. |

With the machine to itself, `854a256` passed all 61 on seed 8301. That does not explain the failures, and three things want a cause.

**A secured crowd loses a node.** Writes already waited 0.6 s before the fault. Afterwards 265 producers were slow, on every partition, and
acknowledgements came in pulses three seconds apart. That looks like clients leaving slow homes together, and each move costing a handshake on a node with no
time to spare. It is a guess. The simulator has no TLS, so [the loops that it did find](starved-clusters-stall.md) would not include this one.

**Elections under overload.** In an earlier case, seed 732, the metadata group and three ledgers left a leader that was alive, 23 s into the flood. No move was
logged.

**A merge on 300 ms syncs** left little of the 5 s. Half of that wait was not the merge, and [is fixed](gathering-cost-more-than-the-merge.md).
