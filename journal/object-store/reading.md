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

## A bug that the random search found

Fetching ahead made room by evicting the chunk that the same request was about to read. The request then waited for a fetch that nobody had
started, and the empty pages kept its reader patient for ever. The read now comes first, and waiting for nothing is an assertion.
