# Waves: what nine nodes do at the same moment

Figures are single runs on an otherwise idle 32-core machine. *Ramp* is 16 s of the day's morning, from 80,000 to 155,000 records a
second.

## The problem

`day.toml` met its 50 ms in one run of three, and we blamed the machine's host. But with the host quiet, the ramp still had a delivery
p50 of 15 ms and a p99 of 53. With the nodes' data in memory, p99 was 28. So it was the disk, and only now and then.

We logged every turn, write and sync that took over 5 ms, with the wall clock. Nearly all of the long ones fell in one half second,
20 s after the start, on every node at once. Syncs took 20 to 60 ms, and a commit needs two or three in a row. Half a second is 3% of
that run. In a whole day there was a wave at 40 s, when a range is split four times a second.

## Wrong guesses

1. **Snapshots.** Partitions that open together reach 4 MiB together, and the sum fitted: 15 s. We spread them out, and the wave
   stayed where it was.
2. **Segments that are synced together** when the write-ahead log goes round. The slow calls were mostly those syncs. They were the
   victims.
3. **A device that takes one page a request.** It takes 254.

What found it was counting every call by its kind, and not only the slow ones. In that half second the nodes *read* 1.2 GB.

## The cause

The scrubber keeps to 2 MiB a second, and may save up 128 MiB, so that a small node finds damage soon. It spent its savings at full
speed. It rests for 20 s between rounds, so nodes that start together read together.

A burst now goes at 16 MiB a second.

| | delivery p99 | reshard wait p99 |
|---|---|---|
| ramp, before (three runs) | 49 to 56 ms | 55 to 60 ms |
| ramp, after | 31 ms | 34 ms |

[Leaving the disk to the log during a beat](the-beat.md#the-offbeat-is-for-the-disk-too) came between those rows too, and is worth about 3 ms.

## Smaller waves

- **Chunks and snapshots.** Each chunk is now up to a third smaller or younger than the limit, by the hash of its first record, so
  that replicas still agree. Each replica draws its snapshot interval. We did not measure these apart.
- **The table of open files.** The same log showed turns of 30 to 60 ms, four to a node, as clients connected. When that table doubles in
  a process with threads, Linux waits for every processor. It is now grown before the first thread starts.
- **Leaders of a new stream.** The metadata leader hears of new partitions first. It asked for votes before it had passed the news on,
  so the others dropped its request and took its place. It led nothing, and was handed a third of the partitions two seconds into the load.
