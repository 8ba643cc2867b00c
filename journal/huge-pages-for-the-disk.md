# Bulk writes: the disk was quicker than we thought

## The problem

Bulk-16 was to reach 85% of what the disk allows for three synced copies, and one run had given 70%. [No core was full](writing-once.md#the-disk-is-the-limit),
and the disk was busy over nine tenths of the time.

## What the disk allows

We first checked the ceiling, with a C program that writes 1.5 GiB past the page cache and syncs after every write. GB/s, in two runs on an idle 32-core virtual machine:

| | from ordinary pages | from huge pages |
|---|---|---|
| 6 files, 4 MiB a write, allocated ahead: what `--disk-ceiling` does | 1.64, 1.76 | **3.54, 4.19** |
| 48 files, appends of 1 MiB | 1.45, 1.72 | 2.78, 2.90 |
| 48 files, appends of 256 KiB: about what the nodes do | 1.39, 1.42 | 1.96, 2.12 |
| the same, allocated ahead | | 2.45, 2.41 |

Two other machines of the kind gained 1.4 to 2.0 times in the first row. Such a write is fetched from the caller's own pages, and ordinary ones are scattered: a
request holds 254 pieces here, which is 1 MiB. We think that the host also pays for each piece. We have not measured a disk that is not virtual.

**So the ceiling was not honest.** It measured our way of writing, at about half of what the disk gives. `--disk-ceiling` now writes from huge pages, which makes the aim much harder.
It is generous in two smaller ways, which we left: it is shorter than a run, and it counts only keys and values, of which the format stores 1.1 bytes for each.

## Options

One program with a switch for each, on bulk-16 offered 3 million records a second for 4 s. Two rounds on an idle machine, whose disk drifted by a quarter between them:

| | MB/s | disk bytes a byte | the loop, cores |
|---|---|---|---|
| as it was | 358, 268 | 3.6, 3.7 | 0.65, 0.62 |
| **copy each write to a huge page** | **415, 344** | 3.6, 3.6 | 0.80, 0.70 |
| join a job's chunks into writes of up to 1 MiB | 340, 258 | 3.6, 3.7 | 0.67, 0.58 |
| both of those | 403, 332 | 3.5, 3.6 | 0.79, 0.73 |
| both, and allocate 16 MiB ahead | 390, 350 | 3.7, 3.6 | 0.76, 0.72 |
| both, and entries of 1 MiB | 403, 344 | 3.8, 3.6 | 0.76, 0.77 |
| both, and [place](writing-once.md) every large entry, however short the log's queue | 392, 346 | 3.4, 3.4 | 0.78, 0.78 |
| placing all, and entries of 1 MiB | 371, 409 | 3.4, 3.4 | 0.77, 0.78 |
| placing all, and entries of 512 KiB and twice as much in flight | 417, 342 | 3.4, 3.5 | 0.79, 0.71 |
| placing all, and 8 chunk threads in place of 16 | 431, 363 | 3.4, 3.4 | 0.85, 0.76 |
| placing all, and chunk threads at the loop's priority | 319, 349 | 3.4, 3.4 | 0.71, 0.73 |
| placing all, and 64 MiB of recent entries, so that no reader goes to the disk | 314, 374 | 3.4, 3.4 | 0.77, 0.77 |
| huge pages, and everything through [shared files](shared-files.md) | 238, 224 | 4.1, 4.2 | 0.57, 0.51 |

Only the huge pages stand out from the noise, so only they were kept. A node maps up to eight as it needs them, which is 16 MiB, and none if its limit is 256 MiB or less. A write that finds none free, or is larger than one,
goes from ordinary pages and does not wait. [Huge pages for the whole heap](writing-once.md#the-disk-is-the-limit) had cost 70 to 130 MB a node, and we had missed that what they helped was the disk.

A wrong guess: the C program promised that larger writes would give a third more. They gave nothing, and cost CPU, probably because 1 MiB no longer fits the core's cache.

## Where it stands

Three alternating runs of `f48a677`, against the same with no huge pages in the nodes or in the ceiling:

| | MB/s | the ceiling, MB/s | reached | server cores | largest node, MB |
|---|---|---|---|---|---|
| ordinary pages | 275, 300, 301 | 524, 548, 526 | 52, 55, 57% | 3.3, 3.4, 3.3 | 167, 171, 155 |
| huge pages | **366, 378, 367** | 1,104, 984, 970 | **33, 38, 38%** | 4.1, 4.0, 3.9 | 195, 182, 187 |

So it carries 22% more, and **misses 85% by far.** Against the old ceiling it would be 70%.

The disk is no longer the only limit. A node's loop now takes 0.7 to 0.8 of a core, and every byte passes through it, so it would be full near 500 MB/s. 85% is 840 MB/s, which at 430,000 records a
CPU-second needs nine cores where there are six. The loop's profile is flat: a fifth is copies, in seven places, a sixth the kernel's copies, and a sixth checksums. To get there, records would have to bypass the loop, and
chunks of many partitions would have to share a write and a sync. We built neither.
