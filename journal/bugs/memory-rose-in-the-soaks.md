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

## Both soaks, profiled

Each ran once more on a very busy machine, with a stack noted for each 32 KiB, at 0.3 of its rate and producers, with 60,000 keys and 64 MB of retention. Both passed. These are means over nine nodes and a day, in MB:

| day | 2 | 3 | 5 | 7 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|
| `soak.toml`: the process, without its code | 26.3 | 26.3 | 26.1 | 25.4 | 23.4 | 22.4 | 24.9 |
| its heap | 11.4 | 11.9 | 11.0 | 10.1 | 9.6 | 8.5 | 9.9 |
| of that, records that were read back for a replay | 2.0 | 1.8 | 0.9 | 0.5 | 0.4 | 0.3 | 0.7 |
| `soak-no-restarts.toml`: the process, without its code | 26.8 | 28.6 | 32.1 | 33.1 | 35.8 | | |
| its heap | 8.4 | 8.8 | 10.1 | 10.5 | 10.9 | | |
| of that, the map's log | 0.3 | 0.5 | 1.0 | 1.4 | 1.5 | | |

**In the soak that kills nodes, memory went down and then up again.** Its faults come every 185 s and its days last 180, so each fault drifts through the day. What a node reads back at a start depends on how busy the
cluster was when it was killed, and it then kept that, up to 4 MB, for as long as it ran. On days 8 to 10 all nodes are killed at night. Fresh clusters with their faults moved to where they fall around days 11 and 18 had 0.6 and 0.9 MB of those records
on their second to fourth days, against 1.8 with the faults unmoved, so it goes by the hour of the kill and not by age. The middle third of the hour is the low one, and its last five minutes have no faults at all, so no node is fresh.
That fits the rise that was seen, but this run was too short to show it: its thirds were 60.3, 61.6 and 60.0.

**Entries that were read back now go** after 30 s without a use. Test: `entries_that_were_read_back_are_let_go_once_nobody_asks_for_them`. The figures above are from before that. A follower that stalls for longer costs another read.

**Without restarts the heap gained 2.5 MB from the second day to the ninth.** Half is the map's own log. It is cut after 256 KiB of changes, which are so small that this is thousands of entries and about half an hour. It was left as it is.
Most of the rest is room that is kept from the busiest moment: in other logs' queues of entries (0.6, and given back above 4,096 spare places), and in the table of replicas (0.2). No other stack gained a tenth.
The process gained 9 MB meanwhile, so over two thirds is the allocator's, and that was still rising when the run ended. The largest node's thirds were 60.5, 71.5 and 71.6.
