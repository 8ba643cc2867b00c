# Reading objects

## The problem

A sealed file is sorted by hash only within each 256 KiB chunk, and a narrow reader makes two reads of each. In an earlier measurement one key
of a 256 MiB file took 2,066 GETs and 3.4 MB, against 34 GETs and 0.45 MB with 16 MiB chunks. So files are rewritten on their way up. But the
local read path decodes a whole chunk for each page that it sends, which with such chunks fetched 66 times what it delivered.

## What we chose

A chunk is decoded once, off the node's loop, into the pages that a reader will be sent. The loop then only hands those out.

| the cache | |
|---|---|
| Least recently used | One wide reader has 24 partitions open. With one more chunk wanted than fits, each page pushes out a chunk that is about to be needed, and the factor of 66 is back. |
| **A chunk stays while it is being read, and new ones wait for room** | More readers than fit take turns, a chunk at a time. One that has stalled for a second loses its place. |

While a reader waits for the store it is sent an empty page every 100 ms. That needed no new message, and keeps it from taking the node for slow.

An object of up to 256 KiB is fetched whole with its footer, in one request. Deep lineage is mostly those.

## One wide reader

`scripts/replay 10000000` puts 2,173 MB in 16 objects in SeaweedFS, on the same machine as three nodes and the reader. Plain GETs are of 16 MiB, 16 at once.
The reader's rate is in keys and values, which are 92% of the objects' bytes. The aim was half.

| machine | plain GETs, MB/s | one reader of every key | |
|---|---|---|---|
| 8 idle cores | 2,585, 2,430, 2,473 | 967, 941, 1,036 | 37 to 42% |
| the same, placing records by their offsets instead of sorting them, and touching them before they are copied | 2,430, 2,568, 2,597 | 1,038, 1,054, 925 | 36 to 43% |
| the same, with eight times the memory, so that every partition is fetched ahead | 2,482 | 891 | 36% |
| 32 idle cores, `ea90126` | 3,869, 4,065 | 1,021, 880 | 26 and 22% |

It fetches each byte once, in 129 to 144 GETs. One key of 100,000 takes 17 GETs of 210 to 260 KB.

On eight cores the store took 5.5 processor-seconds, decoding 3.6, the nodes' loops 1.5 and the reader 1.6, so we took it for a lack of cores. Four times the cores gave nothing, so that was wrong.
It was waiting for two things:

- **Nothing was fetched ahead.** Reading ahead could use half of the cache, 72 MiB, and a node's five or six partitions fill that by themselves. So all sixteen were fetched, and then all were sent.
  The next chunk may now take all but a sixteenth, unless another reader is waiting for room. More memory alone had gained nothing, probably because of the next point.
- **The reader's task spent a third of its time in page faults.** The system's allocator gave the buffer's memory back each time that it emptied. Turning that off by its variables showed the gain, but a library
  cannot ask that of its application. So the reader [uses its large pages' memory again](../../crates/client/src/machine/read/spares.rs).

Decoding also asks for each record eight records early, and takes its numbers without serde, which saved a tenth of those threads' time. These runs alternated, with the same objects, store and plain GETs as each other:

| machine | plain GETs, MB/s | one reader of every key | of the median |
|---|---|---|---|
| 8 cores, before | 3,247, 2,916, 3,108 | 1,438, 1,367, 1,229, 1,234, 1,333, 1,351 | 43% |
| 8 cores, after | 3,102, 3,086, 2,956 | 1,517, 1,568, 1,497, 1,575, 1,600, 1,565 | **51%** |
| 32 cores, after | 3,470, 3,606, 3,664 | 1,511, 1,481, 1,531 | **42%, a miss** |

The eight cores were faster than those of the first table, so only these two rows compare. The 32 were a quiet machine, but not the one above, and the old code was not run on it.
There every part took 1.6 to 2 times the processor time for the same bytes, and the reader 1.65 s in a run of 1.3. So its one task, which reads every socket, is the likely limit. A task for each connection is the next thing to try.

## Many narrow readers

With 2,000 readers in 45,000 small objects, the nodes' loops did four things that they need not.

| | now |
|---|---|
| A few records of an object that was in memory were decoded on another thread. | They are decoded at once. |
| Every subscription that ended led to a search of all the reads under way. | Only one that had a read does. |
| A partition was found in its page by a binary search, several times for each step of each reader. | The page's bitmap gives its place. |
| A turn answered 64 questions. | It answers 16. |

On three nodes with a core each, 1,500 readers then took 5.3 s instead of 10.5, and live p99 was 30 ms instead of 33. That is one run of each.

`workloads/deep-history-archived.toml` passed its one run on an idle 32-core machine, with a live p99 of 38 ms. On eight cores at half the rate it fails: p99 was 297 ms before these changes and 672 after.
There the readers leave no core idle, and the generator itself was 67 and 138 ms late. Nothing was lost in any run.

## A bug that the random search found

Fetching ahead made room by evicting the chunk that the same request was about to read. The request then waited for a fetch that nobody had
started, and the empty pages kept its reader patient for ever. The read now comes first, and waiting for nothing is an assertion.

## The same workload in release 0.2

On an idle machine `deep-history-archived.toml` had a live p99 of 46 ms at `6a6eedd`, where it had 38 at `ea90126`, and its largest node took 552 MB. Beside a compiler, `0aa344e` had 86 ms and a stall of 2.3 s.
On eight starved cores, at 0.3 of the rate, it had 416 ms, and **a node took 1,028 MB** where its limit and its cache come to 704. We have not found what held that. Questions that wait keep their objects' footers, which nothing counts.
