# How a node lays out its disk

All timings here are rough. They come from `cargo run --release -p tidelog-storage --example measure DIR` on a
32-core machine with a load average near 50 from other work. The byte counts are exact.

## The problem

One layout has to serve four things that pull apart:

1. An acknowledgement waits for a sync, and a node has hundreds of groups with tiny entries.
2. 2,000 readers share 16 partitions, so a reader wants 1/125 of one and must not scan it all.
3. Hundreds of partitions are sealed in a minute, and a node ends up with 15,000 files.
4. Any file may be damaged, on every replica at once.

## One shared log, then a file for each partition

Earlier measurements, at 256 groups with small entries: a synced file for each group took 45 to 51 MB/s,
`raft-engine` 140 to 438, and a shared `O_DIRECT` log followed by unsynced segments 658 to 800. We took the last and
did not measure the others again. The price is that every byte is written twice.

## Sort when the chunk is written, not when the partition is sealed

- **Append entries as they come, and sort at the seal.** Sealing would read and rewrite up to 1 GiB, and open
  partitions would have no index. Not built.
- **Append as they come, with an index of hashes beside them.** A narrow reader would make one read for each record.
  Not built.
- **Sort each chunk of committed entries by hash.** Chosen. The segment already is the sealed file, less a footer.
  The cost is that a follower far behind needs its entries put together again.

A narrow reader wastes a chunk's index and about one bucket. An index entry is 10 bytes, so the sum is least when a
bucket is √(10 × chunk) bytes. The code computes that for each chunk, and there is no bucket size to tune.

Bytes scanned for each byte delivered, with 200-byte values. Footers are not counted, since they are cached.

| partition | chunk | all of it | 1/16 | 1/125 | 1/1000 |
|---|---|---|---|---|---|
| 50,000 records | 64 KiB | 1.02 | 1.42 | 4.29 | 27.3 |
| 50,000 records | **256 KiB** | 1.01 | 1.21 | **2.64** | 14.1 |
| 50,000 records | 1 MiB | 1.01 | 1.11 | 1.86 | 7.9 |
| 500 records | one of 120 KB | 1.02 | 1.31 | 3.41 | 20.2 |
| 100 records | one of 24 KB | 1.02 | 1.72 | 6.68 | 46.6 |

The target was under 4 at 1/125. 64 KiB misses it. 1 MiB would hold four times as much in memory. Tiny partitions
miss it too, but there the waste is about a kilobyte a reader.

## Replicas write the same bytes

Chunk boundaries depend on the committed entries alone. So a replica mends a file by asking any other for bytes at
a position, and a copy is the mending of an empty file. One thing got in the way. Replicas have different entries
*after* the one that ends a partition, and a chunk may be cut among those. We thought of never cutting a chunk after
the last record, but then a child would hold its whole inherited key table in memory until its first write. So
the seal takes such a chunk back into the write-ahead log first. The simulator checks that all holders end with
identical files.

## A wrong guess: chunks cut by size alone

The first version cut by size and count. Measuring 256 logs showed 120 MB in memory, nearly all of it half-filled
chunks. That was worse than wasteful. A node refuses records when its memory is high, and only more records could
have completed those chunks. By arithmetic, about 1,000 partitions on a node would have stopped it for good.

There are two fixes, and we made both. A chunk now also ends when it has 32 KiB and spans two seconds of its
records' own times, which is still a function of the log. And half-filled chunks count against at most a quarter of
the node's memory, so they alone never stop it. Partitions that take under 128 KiB a second get smaller chunks, and
narrow readers of them scan more, as in the first and last rows above.

We did not spill half-filled chunks to disk. Those bytes would differ between replicas, and nobody could mend them.

## Keeping the write-ahead log short

A checkpoint of everything at once would put tens of megabytes in front of some acknowledgement. Instead each log
is *restated* by itself when it holds on to old writes: all that it still needs is written again, about 256 KiB with each
write that was going out anyway. The log may grow to eight times what restating everything would cost, between 4 and
128 MiB. A segment is synced only just before its log is restated.

| logs | entry | entries/s | MB/s | log bytes for each byte | restart |
|---|---|---|---|---|---|
| 16 | 241 B | 288,000 to 345,000 | 69 to 83 | 1.22 | 0.14 to 0.2 s |
| 256 | 241 B | 327,000 to 371,000 | 79 to 89 | 1.28 to 1.29 | 0.6 to 0.9 s |
| 16 | 64 KB | 4,100 to 4,500 | 263 to 290 | 1.22 | 0.07 to 0.11 s |
| 256 | 64 KB | 3,100 to 4,700 | 202 to 304 | 1.15 to 1.35 | 0.5 to 1 s |

Two runs of three seconds each, the second under a profiler. The loop spent 1.4 to 2 µs on a small entry, making it
included. The profile was flat: copying 7%, laying out sectors 6%, hashing 5%.

Creating, filling and sealing a small partition took 2 to 3 ms. With 15,000 sealed files a restart took 19 to 26 ms,
with the folder in the kernel's cache. The profile showed ext4 spending long on creating files, and we were holding
a lock then that the write-ahead log also needs. Files are now opened outside it.
