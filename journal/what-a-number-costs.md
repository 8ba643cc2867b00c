# What a `key_seq` costs a node

## The problem

We recommend `key_seq`, and at the real peak it cost a third more: 136,000 records a server CPU-second against 184,000, and 0.85 bytes across zones against 0.77.
On twelve machines `KeyTable::add` was the loop's largest symbol, at 8%.

We ran three nodes at 120,000 JSON readings a second with a million keys, with and without numbers, side by side on a very busy machine. Its times are about twice a quiet one's.

| ns for each record, on all three nodes together | with | without |
|---|--:|--:|
| saving it in three tables | 1,250 | |
| the leader's prefetch, verdict and entries in flight | 650 | |
| copies, of longer records and of snapshots | 770 | 500 |
| the threads that write files | 970 | 680 |
| all | 15,460 | 12,450 |

**55% of `add` was at the prefetches themselves.** Hashing a key again is a few nanoseconds, and did not show.

## The roofline

A small C program made the table's two dependent looks, at the index and at the row, in 60 tables of 530 KiB, and dirtied the caches between visits.

| readings in one visit to a table | 104 | 260 | 1,040 | 2,600 | 8,320 |
|---|--:|--:|--:|--:|--:|
| ns each, prefetched 32 at a time, in huge pages | 36 | 31 | 24 | 19 | 13 |
| the same in small pages | 57 | 40 | 27 | 21 | 13 |
| plain loads, with no prefetch | 38 | 33 | 24 | 21 | 13 |
| reading all of each bucket first | | | 44 | 19 | 7 |

With 25 ns to parse a record and compare its key, a leader's verdict and three saves could take about 200 ns.

**A wrong guess:** from that table alone, bulk would save 10 ns. But a node waited 190 ns, and not 36. Its entries have 30 to 100 readings, so nearly each is on a page of its own, and between visits it does far more than the program did.
We infer that the page tables themselves are cold, in the guest and in the host. We have not shown it.

## Options

| option | |
|---|---|
| **Followers list readings, and save them when the list is a sixteenth of the table** | Chosen. Each page then gets about eight readings in a visit. The order is the log's, so tables and sealed files are the same |
| Sorting that list by bucket | A table of up to 8 MB fits the TLB anyway. In a larger one, the longest list has about one reading a page. Not built |
| The leader defers too | Its entries in flight would have to outlive their commits, in a second table that is cold too. We reckon 1% of a node. Not built |
| The leader writes the row as it judges, and keeps an undo log | One look for each reading, which is the roofline. But a snapshot, a piece or a question that forgot to undo would call an unsaved reading saved. We reckon 2%. Not built |
| Followers save on another thread | It frees the loop and saves no processor time, and every reader of the table would need a join. Not built |
| No digest in a row | Followers would print every row, at 200 ns each. A shorter digest would drop more corrected readings as repeats |

**So 0.78 across zones is out of reach with numbers.** A number and its digest are at least 5 bytes, and cross zones about 2.7 times, which is 0.05 of a reading.

A follower's list counts as its table's memory, or it could hold new keys that nothing had weighed. At first that left a node room for 4% fewer keys than the manual says.
Now a node whose keys have 70% of their room frees the lists, and pays the 1 to 2% of its time again. Counting them against the queues would have kept the gain, but a full node needs that slack for a reshard.
A table that is read while it has a list stops the node, since a stale number would be a wrong answer. Only leaders and snapshots read one.

## What each change gains

Two clusters of three nodes ran side by side on four cores of a very busy machine, with 500,000 keys in 20 partitions. The figures are the samples of all the key table's code, since whole nodes' times differed by up to a quarter.

| ns for each record | before | after |
|---|---|---|
| followers defer, one run | 1,508 | 1,285 |
| a reading is saved at the row that its prefetch found, three runs | 1,336 / 1,366 / 1,356 | 1,257 / 1,193 / 1,146 |
| usual keys are compared in place, and buckets listed in an array | not timed alone | |

Together that is a quarter of the table's time, and 2 to 3% of a node's. **We had expected twice as much.** A follower's wait for memory has halved, but is still at the prefetches.
What is left is about 450 for the three saves, 280 to parse the block on each replica, 350 for the leader's verdict, and 100 for new keys. That is about three times the roofline, allowing for the machine.
The next steps would be to parse a block once for the table and its readers, and for the leader to keep the places that it has found.

A silent sender's client also pays about 600 ns for its table of unanswered keys. One that names predecessors does not. That is untouched.

## The whole peak

At 8910323e, which also has others' work on the loop and the client, on a quiet 32-core machine with files in memory. The runs took turns, and no record was wrong.

| `real-peak.toml` with JSON | with `key_seq` | without |
|---|---|---|
| million saved a second | 3.00 / 2.97 | 3.00 / 2.99 |
| thousand records a server CPU-second | 184 / 182 | 219 / 212 |
| across zones | 0.81 / 0.81 | 0.76 / 0.76 |
| delivery p99, ms | 553 / 1,090 | 210 / 236 |

Numbers now cost 18% more, or 0.8 µs. The 35% above was with real disks, on a machine that fell behind.

## Small buckets' spare room

Seeds 9006 and 93100006 refused a key at about 880 keys, where the simulator expects 1,000 to fit in 58 kB. It makes buckets as small as 256 bytes. Each kept room for 8 more rows and 16 more slots, and their list doubled.
That room now follows a bucket's size. A real bucket has 1,500 rows, so no real node was short.

