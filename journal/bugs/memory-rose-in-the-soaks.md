# Memory rose in the soaks

The largest node grew by 4 to 8% from the second third of [each soak](../soaks.md) to the last.

We ran `soak-no-restarts.toml` for 39 minutes at two fifths of its rate and keys, and a quarter of its retention, with an allocator that noted a stack for each 64 KiB. These are means over nine nodes and a day of three minutes, in MB:

| day | 2 | 4 | 6 | 8 | 10 | 13 |
|---|---|---|---|---|---|---|
| the process, without its code | 34.3 | 40.5 | 44.1 | 47.0 | 48.2 | 48.6 |
| the heap that is in use | 11.7 | 15.4 | 16.6 | 18.7 | 19.0 | 18.9 |
| of that, the cache of sealed partitions' producer counts | 0.6 | 1.8 | 2.5 | 3.0 | 3.1 | 3.3 |
| and the write-ahead log's buffers | 1.0 | 1.5 | 2.3 | 2.5 | 2.7 | 3.3 |

**It is no leak.** Those two are seven tenths of the heap's rise, and no other stack gained as much as 1 MB. The process gains about twice what the heap does, which is the allocator's. Both are bounded, and both fill very slowly:

- Producers ask a sealed partition for their counts just after a reshard that met a fault. The answers stayed until 4.5 MB of newer ones pushed them out, even after the partition was deleted. They now go after a minute without a question.
- The buffers kept the size of the largest write that there had ever been, up to 18 MB. Each new record was set by the burst after some fault. They are now let go after a thousand writes that used under an eighth of them.

A run of 20 minutes with both fixes, on a later commit and a busier machine, had a heap of 10.1 MB on its first day and 13.1 around its seventh. Before, those were 10.4 and about 17. The hour has not been run again, so it is not shown that all of the rise has gone.

**Tests.** `producers_counts_that_nobody_asks_for_do_not_pile_up`, `buffers_are_let_go_long_after_a_burst_but_not_between_bursts`.

**Cost.** A producer that asks late costs a read of the file. The soak that kills nodes was not profiled, and these two start afresh with each process, so its rise must be something else that a node loads, or its disks still filling.

**A second reader** put the line back in the README's known issues. Three megabytes in twenty minutes is less than before, but it is still a rise, and the soak that kills nodes has no explanation yet.
