# A quicker codec for templated records

## The problem

zstd took 27% of the nodes' time [at half the real peak](the-real-peak-with-packed-blocks.md), and 32% in a scaled-down run. Readers pay for it too.
By the design, a record in three zones is packed 1.7 times: in its block, and in a bundle if its leader is in another zone. Nodes unpack it about 2.4 times:
from that bundle, and on each follower that slices it for readers. Each of those keeps bytes from crossing zones, so we made them cheaper and removed none.

A reading has about 20 fields. zstd loses its match at each, searches byte by byte for the next, and then builds entropy tables for the frame.

## Options

| | |
|---|---|
| lz4, or zstd's negative levels | Measured earlier: a quarter less time, for half as many bytes again or more |
| another match finder in front of zstd's coder | Reasoned. It keeps the format, but the search is only half of packing, and unpacking gains nothing |
| moving digits to a column, and zstd for the rest | Reasoned. Hexadecimal ids would break into many short runs |
| a template that is learnt for each frame | Reasoned. Probably the quickest, but it needs the records' bounds, and a second codec for each record that does not fit |
| **LZ77 whose match resumes after a field** | Built. It learns nothing, knows no field's name, and is an ordinary LZ77 on other data |

[The format](../docs/internals/block-format.md#the-stencil-codec) has no entropy coder. A step compares 16 bytes at once, and no branch depends on a field's length.

## Measured

Each cell is bytes for a byte of keys and values, then nanoseconds a record to pack and to unpack. Sizes are exact. Times are the least of nine on a busy Zen 5.
The table is of the first version, whose sizes needed no tuning.

| records | in a frame | stencil | zstd 1 |
|---|---|---|---|
| the benchmark's readings | 130 | **0.333**, 274, 108 | 0.348, 797, 351 |
| | 20 | **0.367**, 286, 99 | 0.389, 970, 418 |
| | 4 | **0.519**, 436, 115 | 0.530, 1,857, 762 |
| the same without the checker's 24 bytes | 130 | 0.306, 261, 97 | 0.308, 594, 225 |
| and with two fields that hold words | 130 | 0.310, 323, 162 | 0.288, 914, 368 |
| real cars' readings, from enviroCar | 130 | 0.323, 235, 93 | 0.277, 579, 220 |
| those as CSV | 130 | 0.619, 220, 86 | 0.491, 385, 109 |
| prose | 130 | 0.774, 507, 195 | 0.440, 723, 188 |

Two changes followed. A step that repeats the last id, for a key that is also in its value, took the real readings from 0.323 to **0.294**.
Finding the digits without waiting for the match's length took packing from about 295 ns to 257.

## Choosing between the two

The last rows show that it cannot replace zstd. So one byte in 64 is packed with both, and the stencil codec is kept while it is at most an eighth larger.
**That trades bytes for time:** real readings in large frames take 6% more bytes than with zstd, on disks and across zones. Objects keep zstd alone.

With random values, compression was about 0.5% of the nodes' samples, in one profile each of bulk-16 and of a quarter of the real peak.
The codec was not timed alone in a cluster. Together with [worker threads](sharing-a-turn.md), all compression fell from 27% of the nodes' samples to 9% at half the real peak.

## A wrong guess

The limit was first a sixteenth. zstd was still about a fifth of packing, which we took for frames that it had won, so we raised the limit. The share did not move.
One real cause was that a task which packed nothing undid what others had learnt of their stream. zstd still shows in the loops' profile after that fix, and the rest is not traced.
The eighth stays, because real readings lie right at a sixteenth.

## Tests

Properties cover templates with fields of every kind and length, cut off anywhere, and damaged frames, which must never give what the thread unpacked before.
The audit has a second decoder in C, so that its searches of files still see every record.
