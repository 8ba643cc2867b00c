# Smaller key tables

## The problems

- A key cost its length and 35 bytes: 22 of numbers, 10 to 15 of index, and up to an eighth of slack.
- Six nodes with 40 million keys took 11 to 19 s to start, since every row of a snapshot was inserted one by one, and up to two thirds of the keys were replayed from records.
- With full tables, a stream merged while its load was high.

## The layout

| option | |
|---|---|
| Varints for the numbers | Smallest, but a row would move each time that it outgrew a byte |
| A second as its distance from a base | 24 bits reach 194 days, and keys may be kept for longer |
| **32-bit numbers, and a 16-bit code for the second** | Chosen: 12 bytes. Seconds come from sweeps, so a table has few. A row that outgrows this moves once, to the old 22 bytes |
| **Pages of 16 KiB,** in place of one buffer | No slack, and no copy as it grows. A long key wastes up to 3% at a page's end |
| **Four bytes for each slot of the index,** with the hash in the bits that the place leaves | 5 to 7 bytes a key. Growing must hash every key again |
| Linear probing in those slots | 128 ns for a known key's record, against 120 before. We suspected its branches |
| **Buckets of eight, compared at once** | 97 ns, against 100 |
| Prefetching every row whose hash bits match, and not only the first | No clear gain in large tables, and a sixth slower in small ones |

These are ns of CPU for each key of 12 bytes, the median of three on a busy machine. Records include 50 to 60 ns to unpack and walk their block.

| | 250,000 keys: before | after | 2,500,000: before | after |
|---|---|---|---|---|
| **bytes in memory** | 47.8 | **30.2** | 51.4 | **30.5** |
| bytes in a snapshot | 34 | 24 | 34 | 24 |
| a new key's record | 158 | 141 | 203 | 186 |
| a known key's record | 103 | 97 | 129 | **159** |
| loading a snapshot | 94 | 28 | 181 | 43 |
| inheriting | 92 | 98 | 179 | 144 |
| sealing | 0 | **22** | 2 | **21** |
| a sweep that forgets nothing | 16 | **31** | 17 | **37** |
| one that forgets a key | 38 | 29 | 44 | 37 |

So three things got slower. A very large table has few bits left for hashes. A seal must now write out the file's rows, which is 5 ms for 250,000 keys, after the children have opened. And every sweep takes one path.

An independent check found that replicas' sealed files could differ in the order of their rows, after an upgrade, once a key had passed 32 bits. One had moved the row, and another had loaded it wide. A moved row now points to its new place, and is written out from its old one.

## Starting

A snapshot is now the pages themselves, and the index is built in one pass at its final size. A key's first record counts three times towards the next snapshot, so a growing table takes one at each half again, and not at each trebling.
With 40 million keys on six cores, writes then waited 3.4 and 3.0 s after all nodes were killed. That is with one record for each key. A table that has had 1.5 more for each since its snapshot must replay those too, which was not measured.

## Merging while keys are refused

Refused records are not in a partition's rate. So on three nodes with full tables, 40 partitions merged to 15 while 120,000 records a second were offered, and each merge needed memory for two tables.
Counting those records as load would have shown them as throughput in `describe`. Now a leader reports that it has refused keys, and nothing merges meanwhile.
