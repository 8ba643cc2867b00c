# Fixed limits that a month of load, or a large `--memory`, would pass

## The problem

An outside review gave one node 16 GiB and put 4.2 million keys of 1 KiB in one partition. The key table's places are 32 bits wide. The node
panicked while applying a committed entry, and again at every start. Rolls of tables over 1 GB were rolled back, too.
No test had ever made anything that large, so we then read every narrowing cast and every `MAX_` constant with a month in mind:
3 million records a second, 650 TB, 600,000 sealed partitions and 200 nodes.

## The key table: bound it, do not widen it

| | |
|---|---|
| 64-bit places | 5 to 9 bytes more for every key, where the budget is 64 and we use 55. And the table is snapshotted and rehashed on the node's one thread, so a 10 GiB table would only trade a panic for elections. |
| **A limit of 1 GiB for each partition** | A follower must apply what was committed, so it is the leader that refuses new keys, as it already does when memory is short. |

A merge could double that, again and again. The controller refuses one whose tables would not fit, and since its reports may be old, a parent that is over the
limit also never gets ready. A stream that autoscales splits at a quarter of the limit, so it never meets it.

## Rolls of large tables: wait for progress, not by size

The coordinator allowed a second for each 8 MiB of *its own* table. That never came into play, since the controller demanded a decision after 3 s, was put
off only while a roll call went on, which is 10 s, and doubled its patience up to 24 s. A merge whose *participant* had the large table got no allowance at all.

Both allowances are gone. The coordinator now waits for as long as either parent's transfer keeps reaching a new low in what is left to send. One that
writes outrun reaches none, so it still ends. The review's script, cut to 1.3 million keys, now saves 1,027,349 and refuses the rest, and the roll of that
1 GiB takes 23 s in an unoptimized build.

The doubling had been doing a second job, which the random search found within minutes. Where the controller's patience was shorter than an ordinary reshard, every
attempt was aborted, for ever. A coordinator whose attempt is under way now ignores the controller's demand, since it has a time limit of its own.

## What else was checked

| limit | reached at | done |
|---|---|---|
| the notes of changed keys, kept while an intent is in the map | 4 bytes a record without end, if an abort cannot be published | dropped at the abort, and counted as the table's memory |
| a snapshot's size, 32 bits | about 25 million partitions in a map. It wrapped, and the intact file would have counted as damaged | it stops the node before writing. An object store keeps the map small |
| a frame between nodes, 128 MiB | a map of 900,000 partitions | [sent in fragments](large-messages.md) |
| the answer to `stream describe --lineage`, also one frame | about a million sealed partitions, by arithmetic, and only without an object store | **not fixed**. Readers and the dashboard list by pages |
| a write-ahead write's length and sector count, 32 bits | never: writes are closed by size, however much is waiting | |
| reads and writes of over 2 GiB, which the kernel cuts short | a snapshot | both already loop |
| a chunk's index and buckets, and a footer's size, 32 bits | never: a chunk ends with its first entry over the size, and a footer is 128 KiB for each GiB | |
| offsets, Raft indexes, ids, write and file numbers, connection ids | never: 64 bits | |
| seconds in a key's row, 32 bits | 2106, and it saturates | |
| counts of failed dials and of idle ticks, 32 bits | six years of one follower standing still | |
| a producer table | it rolls at 250,000 sessions, whatever the memory | |
| the queues, which are shares of `--memory` | they are `usize`, and leave in frames of 64 KiB | |
| 256 boots, 1,024 retired nodes, 2,048 recent changes of the map | soon, by design: the oldest is dropped, and what needs it falls back on demotion, on a later report, or on the whole map | |
| 2,048 lacking files in a report | never, since at most 512 are on their way to a node. A longer list only delays a drop | |
