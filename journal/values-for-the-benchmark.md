# Values for the benchmark

## The problem

Every record of the benchmark must say which van sent it, its number and when it was due, and carry a check. Those were 24 binary bytes in front of the JSON, and the key was not the van's name.
No van sends that, and a codec for text finds no shape in it. So the benchmark could not judge packing.

## The options

| where the checker's numbers go | cost | verdict |
|---|---|---|
| binary, in front | 24 bytes, which defeat a codec for text | kept as `readings`, so that old figures still compare |
| fields of the JSON | about 60 bytes of text, and 12 or so once packed | chosen for `json` |
| nowhere: readers make each value again, and compare | making one took 6% of the producers' time, and there are three readers. The time would have only the reading's milliseconds | not built |
| a header | about 12 bytes that no codec sees | chosen for `values_file`, whose values must stay as they are |
| `key_seq` and the record's timestamp | no extra bytes, but every run would pay for key tables | not built |

**`json` flatters ratios a little, and burdens rates.** Its values are a fifth longer than `readings`, so a link carries more for each record, and a ratio has more to divide by. Its check is four bytes that nothing can pack. Compare `json` only with `json`.

## The base

Commit 7f0ee24d has the new values and the old data path. One profile of it, at 600,000 readings a second on three nodes of a very busy machine, with files in memory:

| share of a node's loop | % |
|---|--:|
| the kernel, mostly sockets | 13 |
| the shell around the node | 3 |
| codecs, by the symbols over 0.5% | 9 |
| copies | 7 |
| all else, of which no symbol is over 4% | 68 |

**We had expected more from moving sockets off the loop.** On loopback that can free a sixth of it at most, since large sends are on other threads already. Most is bookkeeping for each batch. A real link may differ.
The benchmark's own code is 17% of its producers' time and 6% of its readers'. The rest is the client library and the kernel.
