# A small node outgrew its memory

**Found by** the audit's `overload-by-many` and `overload-under-fire`, seed 7001, which flood three nodes of 128 MiB. They reached 136 MiB, and the first flood was not finished in its 120 s. There were two causes.

**Leaders took the memory that their followers needed.** A partition with less than one entry waiting [has room beyond where followers stop](a-lagging-follower-could-not-lead.md). But a batch of 1 MB
is an entry by itself and never waits, so under a flood of those every partition had that room. The new batch now counts towards what waits, and the scenario takes about 70 s again, from 136.

**The allocator keeps freed memory for a second.** We first blamed that same room, and new buffers for the disk. But the old rule reached 135 MiB too, on a busy machine, and so did `7ba9255`. On an idle one it had 109 to 115,
so there had never been much slack. Under a flood, much of a node's memory was freed and not yet given back. A node of under 256 MiB now has it given back after 10 ms. Larger ones have the room, and keep the speed.

The most that any node had in each run, in MiB, at a load average of 100 to 170 on 32 cores:

| freed memory is kept for | `overload-by-many` | `overload-under-fire` |
|---|---|---|
| 1 s | 145, 146, 131, 119, 128 | 114, 128, 115, 114, 127 |
| **10 ms** | **106, 102, 101** | **100, 111, 89** |
| no time | 104, 90 | 83, 80 |

Neither cause has a scenario in the simulator, which has no allocator and no records of that size. Those two of the audit's are the tests.
