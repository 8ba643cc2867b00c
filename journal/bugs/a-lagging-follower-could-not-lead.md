# A node that lagged as a follower could not lead

`day-triple.toml` collapsed in its ramp, twice: delivery p99 was 32 and 68 s. Nothing was lost.

## The trigger was the disk

At about 830,000 records a second the disk's writes fell from 640 to 410 MB/s, and stayed there. `fio` did the same with no tidelog running: nine writers of new,
synced, random data got 730 MB/s for the first 22 to 36 GB, and 400 MB/s from then on. Zeros went at 1.5 to 2 GB/s, which is why `dd` had told us
that the disk was fast. Three copies of that day's peak are 650 MB/s, so on this virtual disk it is an overload, and has to fall behind.

## What was ours

An overload should slow everybody alike, and this one did not. Some records waited 66 s while the median waited 12, and the log resharded 1,403 times instead of about 500.

- **Leaders stop taking records at a quarter of the queues' memory, and followers at three eighths.** A node that is a little slower than its peers is not needed for
  any commit, so nothing holds back the leaders that feed it. It sits at three eighths, and refuses every write for the partitions that it leads itself.
- **The autoscaler took what was saved for what was offered.** It merged the ranges that were starved, and split them again when they caught up. It already left
  a cluster alone that was short of processor time, but a node did not count its disk.

A partition with less than one entry waiting now has room beyond where followers stop. That widens the rule for idle partitions, and adds no limit. A node whose disk has held
producers back reports itself overloaded, which stops merges. That is not yet enough: in a later run of the day, 238 partitions still became 141 at the peak.

Nine nodes with 128 MiB were offered 64,000 records a second, with syncs of 150 ms, and of 280 ms on one node. One run of each, on a busy machine:

| records that the slower node saved in each 4 s; the others saved about 25,000 | | | | |
|---|---|---|---|---|
| a first fix: room only while at most one entry is in flight | 10,241 | 5,482 | 385 | 344 |
| room while less than one entry waits | 6,613 | 17,795 | 30,260 | 25,778 |

Before either, the longest stall was 11 s. Now it is 4.5, which is that node's queue for its disk: the Raft library applies nothing that the leader itself has yet to sync.

## Not chosen

- **Drop the records that a follower is not needed for, before leaders stop.** In an even overload every third replica would be dropped until it ended. One more failure would then stop writes.
- **Hand leadership away when there is no room to follow.** It would end the 4.5 s too. But an even overload would start elections, [as it once did](equal-disks-looked-unequal.md).

## Wrong guesses

- We suspected [shared files](../shared-files.md), which were new. They write fewer bytes than the old design, and as many that are new. The day fell behind without them too, by 27 s, as the disk dropped to 450 MB/s. But they did cause [another stall](../shared-files.md#why-it-was-off-for-a-while).
- The report's stalls of 66 and 103 s were one old record's age, charged to a partition that had only just opened. The first reproduction showed only that.
- The first fix passed its scenario and did nothing on real processes, where a small node has two entries in flight.
