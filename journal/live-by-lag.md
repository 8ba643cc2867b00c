# A reader is live by its lag

## The problem

Six nodes shared two cores and took 10,000 records a second. A group of a hundred members began six million records behind, and live delivery p99 rose from 54 ms to 2,245.
Every reader of an *open* partition counted as live, however far behind it was. So the group had the sixteen reads that are meant for readers who have missed a moment, and those took the processors from the nodes' loops.

## The design

- **Lag decides.** A reader is live if it was at the end within 3 s, or resumes after a record that is within 3 s of the newest, or lacks at most 2,048 records. The second covers a reader that has just moved to this replica. All others read history.
- **History follows the waits of commits,** as copies of files already did, and the two now share [that judgment](../crates/flow/src/background.rs). The reads allowed in each 50 ms halve when commits wait over twice their usual time and 10 ms, and otherwise grow by a quarter.
  [An earlier entry](many-readers-of-history.md#what-is-left) had asked for this, since commits also feel a full link or disk.
- **A node that leads no writes sets no limit,** and a wait that two reads in a period do not shorten becomes the usual one. So a load that rises through the day does not starve history for good.
- **History's reads are shared by stream, and then by connection.** They were in order of arrival, which gave a reader as many turns as it had partitions.

## Results

One run each, at a load average of 50 to 70.

| | live delivery p50 / p99 / longest, ms | the group is up to date after, s |
|---|---|---|
| before | 297 / 2,245 / 2,689 | 5.8 |
| after | 41 / 93 / 164 | 5.7 |

The group lost nothing, since the processors were full either way. The rules were not measured apart.

## What is left

A node that only follows has no commits to time, so history there is limited only to four reads at a time.
