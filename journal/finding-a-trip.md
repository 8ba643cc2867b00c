# Finding a trip in the nodes' own files

## The problem

A Kafka producer may put a key in any slot, so a reader of one key of a topic asks for all hashes. [Objects](packed-history.md#one-vans-trip-from-a-topic) say where the key can be, but files did not.
So the newest hours of history, which support asks for most, were sent whole to the reader. Kafka's seek by time was likewise sent every record of a backfill.

## Options

| option | outcome |
|---|---|
| Filter by key on the node | Built, as the last step. Alone it saves the network, and still unpacks every partition, where a plain stream unpacks one |
| Learn each chunk's partitioner at its first read | Not built. Most trips are the first read of their hours |
| Put summaries in footers | Not built. An open partition has no footer, and replicas of two builds must write the same bytes |
| **The leader notes the partitioner in each block's header, and nodes sum the headers up in memory** | Chosen |

The note is two spare bits of a byte that was there, and older blocks read as "unknown". It costs the leader two short hashes for each record of a topic. Clients already mark a stray record,
but that mark knows only the topic's own partitioner, and librdkafka's default is the other. It is also the client's word.

A summary for each chunk would take 300 MB for a terabyte, so one covers up to 64 chunks. It carries the sum of their checksums, and counts only while the file has those chunks.
So repair, compaction and forced seals need not know of it.

A sieve drops transactions' markers too. A reader that has one now asks the leader for a verdict at once, where it would first have waited for the marker.

## Figures

One node, 16 partitions, 600,000 JSON readings of 20,000 vans. The topic has 64 slots, and librdkafka wrote it with its defaults. The builds have no link-time optimisation, and the load average was 60 to 90. Each range is of three reads.

| | read from files | sent | node's CPU, ms | reader's CPU, ms |
|---|---|---|---|---|
| one key of a plain stream | 1.6 to 3.6 MB | 8 to 11 kB | 12 to 39 | 10 to 20 |
| of the topic, before | 64 to 74 MB | 77 to 85 MB | 338 to 395 | 250 to 310 |
| **of the topic, now** | **1.9 MB** | **10 kB** | **8 to 10** | **10** |
| the same, first after a restart (one read) | 41 MB | 13 kB | 51 | 20 |
| `offsetsForTimes` for all 64 slots, five sixths of the way into a backfill: before | 319 to 372 MB | 126 MB | 3,060 to 3,840 | |
| the same, now | 252 to 276 MB | 9.5 MB | 680 to 830 | |

## What is left

- Those partitions are each one stretch, so every slot's seek still reads its partition's chunks, though it unpacks none that is too early.
- A reader that has caught up gets fresh blocks unsifted.
- One key that neither partitioner placed has its whole stretch read, and its block unpacked.
