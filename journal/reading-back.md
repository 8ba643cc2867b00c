# Reading old entries without stopping the node

## The problem

With [shared files](shared-files.md), `crash-at-peak.toml` broke P4: writes resumed 6.3 s after a kill, against 0.41 s without them. We turned them off, and guessed at the cause.

A shorter run on an eight-core machine showed it: 3.7 s against 0.35, two nodes quarantined, and **a disk that did 10,000 to 24,000 reads a second where it otherwise did under 1,000.** Three things read old chunks after a restart.
A chunk in a partition's file is one read, and one in shared files is about 40.

| who | how much | where it ran |
|---|---|---|
| replay, from each partition's snapshot | up to 10 MB for each of 43 replicas | on the restarted node's loop |
| catching up | the 2 s that the node missed | on the leaders' loops |
| the check after a start | every open segment, and 512 MiB of sealed files | in jobs, limited by bytes and not by reads |

The simulator had missed it, because a read on the loop takes no simulated time.

## Options

- **Leave shared files off** (`432b2a4`). It costs 7.2 disk bytes for each saved, where they cost 4.3.
- **Read in jobs.** Chosen. The Raft library has always had an answer for entries that are not there yet, which we used only for damage.
- **Snapshot more often.** A snapshot has a row for each of 50,000 producers, and they are already an eighth of the bytes written. Not built.
- **Check shared files from end to end,** in large reads. Their sectors have checksums, but those do not show that a file has the entries that a stub needs. Not built.
- **Treat shared files as sealed ones:** read a sample, and beyond that trust those that have their stamps. Chosen, with each small read counted as 32 KiB. The weekly round still reads everything.

Only a forced seal, and a seal that takes a chunk back, still read on the loop.

## What went wrong on the way

`a_start_replays_more_than_the_queues_may_hold` restarts three nodes whose disks take 300 ms for each job. Now that reads took time, it failed three times.

1. A job read one chunk. It now reads as many bytes as were asked for.
2. It read at most 64 chunks, a limit that we had copied from readers for no reason.
3. **Replay chased the writer.** A start has the newest entries in memory, and writes them to the segment, 16 chunks to a job. Each read caught up with the segment just as the next 16 left memory. So a log now keeps its entries until it has been replayed.

The cache that was there could not be used either: reads that finish together could push each other out before any was used. No more is now read at once than can be kept.

## Result

Nine nodes on one eight-core machine, at 300,000 records a second for 50 s, with six leaders killed in mid-reshard. That takes six of the cores before any fault, and the host was noisy. Alternating runs:

| | writes resumed within, ms | delivery p99, ms | disk bytes a byte |
|---|---|---|---|
| on the loop, 96 partitions | 1,126, 1,613, 316 | 332, 885, 82 | 5.6, 4.4, 6.8 |
| in jobs, and a sampled check | 1,098, 377, 696 | 221, 122, 118 | 5.2, 5.2, 6.0 |
| on the loop, 64 partitions | 464 | 172 | 4.2 |
| in jobs, and the old check | 329 | 87 | 4.3 |

At 96 partitions entries are near the size at which a node begins to share, so the runs differ in how much they did. These say little more than that it is no worse.

The whole of `crash-at-peak.toml` on an idle 32-core machine is the test. In one run of `898a1b5`, **writes resumed within 303 ms, delivery p99 was 39 ms, and a byte cost 4.0 on disk.** It had been 6,295 ms, and 406 ms at 7.2 bytes without shared files.

A wrong guess: we took the loop for the whole cause. With only that mended, the check still made 20,000 to 30,000 reads a second for the rest of the run. This disk could take that, and a cloud volume with 3,000 could not.
On such a volume, replay after a power loss of the whole cluster could still take seconds, if each node has dozens of busy partitions. We have not measured that, and `--write-twice` is there for it.
