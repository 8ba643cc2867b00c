# The steep morning on a new machine

## The problem

With [buckets and a pace](key-tables-in-buckets.md), four ramps of ten still collapsed to waits of 3 to 10 s, always in a virtual machine's first round.

We ran the same round twice on a new machine, at f153ae9a, and profiled one node during the ramp. Six nodes share four cores, their files are in memory, and the load rises to 280,000 records a second.

| | first round | second |
|---|---|---|
| no `key_seq`: reshard wait p99, ms | 124 | 81 |
| 40 million keys | 188 | 156 |
| 4 million keys | **4,063** | **987** |
| of that run: the kernel's share of a node | 35% | 18% |
| clearing pages, and copying into new pages of files | **21%** | under 2% |
| mean commit in the worst eight seconds, ms | 86 to 257 | 22 to 102 |
| loops busy meanwhile | 84 to 91% | 87 to 96% |
| partitions, of 200 wanted | 256 | 230 |

**It is the first touch of memory that the host has yet to provide.** On another such machine, touching 2 MiB took 4.6 ms the first time and 0.11 ms the next.
A split touches much: the child's table, its log, and the parent's sealed file, three times each. A real morning can meet that too, since such a machine gives idle memory back.

**Three things turned that cost into a collapse.**

1. The pace followed the loops, and they were no busier in the bad round. The threads that write files had the cores. Only commits showed it.
2. Small tables are the worse case. The pace counts bytes, so 4 million keys split five times as often as 40 million, and each new partition is more work for good.
3. The backlog looked like more load, and brought more splits.

**A wrong guess:** that the brake on writes had set in. By arithmetic, no partition changed enough rows while a piece travelled. It is unchanged.

The profile also had a plain mistake. Serde wrote each entry's command byte by byte, and a piece is a command. That was 5.3% of a node with 40 million keys, and 1.4% with 4 million.

## Options

| option | |
|---|---|
| **Splits and merges slow to a quarter while commits wait longer than usual** | Chosen. Copies of files already yield to that measure. Waits under 16 ms count as 16, since the morning's own load takes them so far |
| Slower than a quarter | A partition cannot be repaired while it splits. For the same reason rolls now go first, and do not yield |
| The controller begins no split while loops are full | They were not. And a split is the remedy for one full leader |
| Touching memory at the start | A node would hold all of `--memory` from then on, and three fifths of the cost was in files' pages |
| Splitting four ways | It halves the bytes. But the Kinesis gateway reasons from two children, and the pace already bounds the bytes in each second. Not built |

**So a split's total cost still grows with its keys.** A slower pace has parents wait longer, so one that has sent nothing now keeps no list of changed rows. That took 16 bytes a reading.

## Measured

At 8910323e, on another new machine, with four clusters side by side. That commit also has others' work on the loop and the client, so these are not this change's gains alone. Each figure is one run, and no record was wrong.

| | reshard wait p99, ms | longest ack from the ramp on, s | loops at the peak |
|---|---|---|---|
| first round: no `key_seq` | 110 | 0.2 | 84 to 91% |
| 4 million keys | 428, 741, 791 | 0.7, 1.3, 2.4 | 84 to 93% |
| second round: 4 million keys | 185, 209 | 0.3, 0.4 | 82 to 90% |
| the same at 400,000 records a second | 237 | 0.5 | 87 to 89% |
| 40 million keys | 118 | 0.3 | 78 to 82% |

**No run collapsed, and the aim of 100 ms is still missed,** as it is in a first round without `key_seq`. Two first runs also missed the second for an ack. New memory still took 18% of a node there, and the byte-by-byte copy has left the profile.
The price is time: a first round reached 200 partitions about 18 s after the ramp began, and a second about 7 s.

## Merges in a backlog

On twelve machines, 170 merges began in the last seconds of a backlog. Nothing merged while writers were held back, but the fall in what was saved counted all that time. So one quiet tick released them all.
Writers must now have flowed freely for four seconds. That run had the least merge delay. The default of ten minutes would have hidden it.
