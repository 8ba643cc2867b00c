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

## Measured

All on a machine that was busy with other work, so the counts can be trusted and the times cannot.

`scripts/replay 5000000` puts 1,085 MB in 16 objects in SeaweedFS, on the same machine as three nodes and the reader.

| | |
|---|---|
| Plain GETs of 16 MiB, 16 at once | 779, 1,015, 1,355 and 1,359 MB/s |
| One reader of every key, in keys and values | 396, 465, 439 and 561 MB/s, or 51%, 46%, 32% and 41% of that. The aim was half, and is missed. |
| What that reader cost | 80 GETs of 1,085 MB, each byte once |
| One key of 100,000 | 9 GETs of 118 KB |

`workloads/deep-history-archived.toml` has yet to be run on an idle machine. With a lineage 96 deep, 405 readers and no fault, its exports
took 6.7 s from a folder against 2.8 s from the nodes' own files, and live p99 was 94 ms against 81. At the full depth, with 2,000 readers, a slow node
and 0.3 of the rate, it missed all its limits: exports took 97 s, and live p99 was 33 s. Nothing was lost. An overloaded run without a store fell as far behind, so
that does not tell whether the store was to blame.

A 40 s `day.toml` at 0.3 of the rate saved 14,018 records a CPU-second with a store and 13,395 without. So archiving's cost was lost in the noise of those two runs.

## A bug that the random search found

Fetching ahead made room by evicting the chunk that the same request was about to read. The request then waited for a fetch that nobody had
started, and the empty pages kept its reader patient for ever. The read now comes first, and waiting for nothing is an assertion.
