# Under overload, equal disks looked unequal, and leaders were deposed

**Found by** the audit (`overload-by-many`), which floods three nodes whose syncs all take 300 ms. Overload must start no election. Now and then,
on a busy machine, it did. Figures are from a machine that others were using.

## Wrong guesses

We expected starved nodes to have taken each other for dead. But the logs of both failed runs show no link lost, and no move ordered. That leaves one way to
lose a leader: [its followers depose it](../slow-nodes.md) if its sync takes 500 ms, and four times their own. Nothing logged that. Now it does.

Then we starved the scenario, on one core with and without six busy loops. There were no elections. We also suspected the threads that write large entries,
which run at a low priority. We saw no wait of theirs that was long enough.

## The cause

What was timed was not a sync but a *write*, and a write is not always one sync.

- One that does not fit in the write-ahead log adds a file. That is four syncs in a row. In one flood 76 writes took over 0.8 s, and the longest 1.6 s.
  The line for a stall was 1.2 s.
- One with a large entry first waits for that to be [placed](../writing-once.md), which is up to two more.
- A node takes its own long turns off its figure, so that it is [not blamed for them](starved-clusters-stall.md). It used the same figure to judge others. So the
  busier a follower was, the quicker it thought its own disk.

And the disks do not turn slow in the same instant, since each node looks for the setting once a second. A follower whose disk is still quick waits for nothing.
We caught that in a trace: the leader was 570 ms into adding a file, and its follower's last write had taken 0.5 ms. Seed 8102 fits it. Two partitions paused
0.7 s before any other as the flood began, and afterwards one node was handed back exactly four leaderships, which was the number of elections.

## The fix

Both sides now [err towards leaving the leader be](../../crates/node/src/health/disk.rs). The store says which step a write is at, and how many syncs that
takes. A leader is judged by the time for one sync. The follower compares that with a whole write of its own, with nothing taken off.

| three nodes under load, whose syncs go to 300 ms about a second apart | runs with an election |
|---|---|
| before | 6 of 20 |
| after | 0 of 20 |

With the change made on all three at once, neither had any in 36 runs. The trace above came from those: a follower stood, though no win was counted.

- **Growing the log ahead of need** would take the four syncs off the path of writes altogether. It is the better cure, and changes how the log recovers. Not built.
- **Telling peers only the time for one sync** was our first try. A handover then got too little time, and a scenario failed. Peers are now told both.

The audit's scenario then passed on both seeds, on one core beside six busy loops too. It had seldom failed before, so that shows little.

**The price.** A disk that stalls just as the log grows is found after 2 s, and one that stalls under a large entry after 1 s. Otherwise it is still 0.5 s.

**Not shown.** Seed 732 lost its leaders 23 s into the flood, when all disks had long been slow. The first three points can explain that, and each has a
unit test. We did not see it happen again. If one disk really does stall for seconds under overload, its leaders are still deposed.

The simulator charges a job one sync, however many it makes, and so could not have found this.
