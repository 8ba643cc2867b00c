# Writing small entries once: leave them in the write-ahead log

## The problem

At 180 MB/s over 256 partitions, a partition gets about 7 KB in each entry. That is far below the 64 KiB at which an entry
[goes straight to its segment](writing-once.md), so every record was written twice on each of three replicas: 7 to 7.5 disk bytes for
each saved byte, or 1.3 GB/s on a disk that gives about that. The aim was 5. One copy costs about 1.2, so no more than one
replica may write twice.

## Options

- **Twice: the shared log, then sorted chunks.** What we had, and still what a quiet node does.
- **Direct: sync each batch in its partition's file.** Built in `7a4ffe2`, by lowering the threshold to 8 KiB. It needs a sync for each
  partition in each interval, and its chunks are too small to sort.
- **Once: keep the log's files, and do not write the chunks.** Built in `10084ae`, and chosen, though it was [off for a while](#why-it-was-off-for-a-while).
- **Let the third replica skip the log.** Five writes for six is still 6. Not built.
- **Write the chunks at night.** It moves the bytes and saves none. Not built.

The peak of day-triple.toml (900,000 records a second, 250 partitions, nine nodes, one disk), for 12 s, on an idle 32-core machine.
Three alternating runs, with every record checked:

| | disk bytes a byte | delivery p50, ms | p99 | server cores |
|---|---|---|---|---|
| twice | 6.94, 6.95, 6.96 | 38, 46, 49 | 86, 81, 87 | 11.6, 11.3, 10.9 |
| once | **3.73, 3.73, 3.74** | 33, 37, 45 | 56, 65, 83 | 12.2, 11.8, 11.8 |

An earlier set had all three designs, on the older write path and a host that kept the machine waiting for 1 to 3 cores. Direct ran for 3 s.

| | disk bytes a byte | saved, thousands a second | delivery p99, s |
|---|---|---|---|
| twice | 6.5, 6.4, 7.3 | 627, 669, 900 | 9.6, 9.0, 0.13 |
| direct | 4.2, 3.9, 4.0 | 365, 618, 801 | 7.2, 4.2, 1.9 |
| once | 4.7, 4.4, 4.6 | 770, 831, 801 | 6.9, 2.8, 7.1 |

Eight of those nine runs fell behind, so they say little but that direct carried least. We do not know why once fell behind in the round in
which twice did not. It did not recur on a quiet host. A short day with its ramps, at a load average of 120, wrote 4.35 bytes a byte
and also fell behind.

## The idea that kept it small

Replicas repair and copy each other's files byte for byte, and readers, the scrub and the object store all rest on chunks. A log that
held records anywhere would have changed all of those. But a chunk is a function of its entries. So a node still encodes each chunk, to learn its size
and checksum, and then writes only a *stub* that says where the entries are. Whoever wants the chunk rebuilds it, and the checksum proves the
result. No other node can tell. [The format](../docs/internals/storage-format.md#shared-files) has the rules.

- We first meant to keep recycled files that turned out to be needed. That takes a rename, a protocol for a crash in the middle of it,
  and a name for each lap of a file. A shared file is now of its kind from birth, and retiring it only drops it from the manifest.
- A list of each file's users would take 80 MB for each terabyte. Each partition has a range of file numbers instead.
- There is no timer. A node shares while entries of 4 KiB make up two thirds of its writes, and compacts below half.

## What it costs

**The first narrow read of history is slower**, since it does the sorting that was skipped. `cargo run --release -p tidelog-storage --example
measure DIR peak` runs all jobs on one thread. One run on a busy machine, with 200-byte values:

| | twice | once |
|---|---|---|
| one reader of everything, MB/s of log | 759 | 268 |
| one reader of 1/125 | 1,249 | 180 |
| 125 of those, one after another | 146 | 110 |
| a restart of the store, ms | 90 | 130 |
| CPU for each record, ns: 200 bytes; 40 bytes | 632; 259 | 627; 220 |

Later readers find the chunks sorted. History that is read narrowly has then been written twice after all, but only on the replica that served it.
At 220 ns, three replicas of 3 million small records a second take two cores.

**Recovery reads scattered entries.** In one run of each at 40,000 records a second on a busy machine, writes resumed 0.69 and 1.05 s after
all nodes were killed, against 0.58 and 0.65. The second time the cluster was healthy after 9.9 s, against 5.1.

**Deleted records take room** until their neighbours go too, up to as much again as is live. A folder has holes, and a sealed file is no longer
whole by itself. A node whose disk is filled by someone else in mid-peak has only small recycled files to go round in, and may have to wait for room even to vote.
Two replicas that are garbled in different parts of one chunk can no longer be spliced, beyond what the log's parity puts right.

**New files are slower to sync** than ones that are written over: 2.8 to 4.0 ms against 2.3 to 4.1 for 700 KB, and 368 MB/s against 562 when
saturated. All these figures are from ext4 without a journal. With one, the gap will be wider, and we have not measured it.

## Why it was off for a while

It was on until `crash-at-peak.toml` was played on an idle machine. One run of each, at `f48a677`:

| twelve leaders killed at 300,000 records a second | once | twice |
|---|---|---|
| writes resumed within | **6.3 s** | 0.41 s |
| delivery p99 | 6.2 s | 107 ms |
| partitions rolled away from quarantined nodes | 171 | 0 |
| disk bytes a saved byte | 4.3 | 7.2 |

A second, shorter run with it on had 1.4 s, and three of five restarted nodes were quarantined within 2 s of starting. Replay and a follower's catch-up read chunks on the node's loop. A chunk was one
read, and a stub is dozens of scattered ones, which is very likely the cause. Two earlier stalls, of 21 and 52 s, had been put down to the disk. That breaks P4, so `432b2a4` turned it off.

[Those reads are now jobs](reading-back.md), and it is on again. We had measured recovery only at 40,000 records a second, where it looked like a small cost.

## A wrong guess: that this would replace writing large entries directly

One thread encodes, writes and syncs the log in turn, and a backlog is written again by checkpoints. On bulk-16, overloaded:

| | saved, millions a second | disk bytes a byte |
|---|---|---|
| large entries to their segments | 1.35, 1.15, 1.56 | 3.5, 3.6, 3.6 |
| everything through shared files | 1.17, 1.03, 1.18 | 4.1, 4.1, 4.1 |

So both stay. With both, one run on a busy machine reached 70% of what `--disk-ceiling` measured, and **not the 85% that was the aim**. That figure counts
keys and values, which cost 1.2 disk bytes each on every replica, so 83% would already saturate the disk.

## How it was checked

The model test ran 2,000 seeds of crashes, full disks and damage. The simulator ran 2,500, of which about half made stubs. One
failed, on reshards that were rolled back for ever, which was another bug and has been fixed. Each system call of a life with stubs and compaction
[is failed in turn](bugs/unreadable-taken-for-damaged.md), in 2,121 runs.
