# What the audit found on a starved machine

These runs had eight cores of a machine whose load average was 105 to 240. None lost, doubled or reordered a record.

| commit | seed | passed | failures |
|---|---|---|---|
| `e2bb556` | 8101 | 56 of 61 | Writes waited 5.8 to 8.7 s in four scenarios, all in the minute when [other clusters filled the disk](checking-files-held-up-a-restart.md). In `all-disks-slow`, one waited 5.3 s during a merge, with nothing to excuse it. |
| `e2bb556` | 8102 | 60 of 61 | `overload-by-many` had four elections. |
| `854a256` | 8201 | 59 of 61 | In `secured-crowd`, writes waited over 7 s after a SIGTERM. In `crowd-in-a-storm`, a reader went 1.85 s without printing a checkpoint, against 1.5. |

With the machine to itself, `854a256` passed all 61 on seed 8301. That did not explain the failures. Each has since been given a cause.

**A secured crowd loses a node.** [Clients moved faster than nodes could greet them](clients-moved-faster-than-nodes-could-greet-them.md). Fixed, but with twice the competition for the processor
[it still fails](clients-moved-faster-than-nodes-could-greet-them.md#what-is-left).

**Elections under overload.** [Equal disks looked unequal](equal-disks-looked-unequal.md). Fixed, though an earlier case, seed 732, was not seen again.

**A late checkpoint.** [A slow pipe held it up](a-slow-pipe-held-up-checkpoints.md). Fixed.

**A merge on 300 ms syncs** left little of the 5 s. Half of that wait was not the merge, and [is fixed](gathering-cost-more-than-the-merge.md).
