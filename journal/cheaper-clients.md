# Cheaper clients

## The problem

At 1.5 million readings a second, the generator and the client library took 12.3 cores, or 8 µs a record. For 3 million to fit beside the nodes on 32 cores, they may take 3.5 µs.
**That was not reached.** On an idle machine they now take 5.8 µs at 1.8 million a second, in three runs. That was before the batch interval's steps were changed, and before the last prefetches below.
Part of the fall is the higher rate, since a page costs the same however many records it has.

## Where the time went

We profiled a twelfth of `real-peak.toml`: three nodes, 42 pools, 166 members and two workers. Compilers kept every core busy meanwhile, so the same program varied by a third from run to run.
Only shares of a profile, and programs that ran side by side, can be compared.

- Readers took three fifths. zstd was 22 to 40% of that, the kernel 18%, and the checker's table 8 to 12%.
- **The hottest instructions of our own were prefetches.** We had taken a prefetch to be free. We infer that it waits while its page's address is looked up, which is slow in a virtual machine;
  there were no hardware counters to confirm it. So what counts is how many *pages* a record touches, and whether those look-ups overlap.
- At a tenth of the rate the workers still took about two thirds as much. That is the cost of each page and each send: a third is the kernel, and most of the rest is some 45 cache misses in a row.

## What was kept

Shares are of both workers' samples, before and after. They are from single profiles.

| change | |
|---|---|
| The checker's table is a list of large pages, not a hash map, and is prefetched in a loop that does nothing else | its misses went from 4% to 2%. The list alone gained nothing |
| A pool's records lie end to end in shared *lots*, and a session holds its first record in place | `submit` went from 4.8% to 1.8%, and placing from 4.9% to 3.6%. Copies rose from 1.6% to 3.9% |
| A parcel is read where it arrived, unpacked into the thread's buffer, and its plain records are copied whole | opening went from 2.9% to 2.5%, and readers' copies from 2.1% to 2.0% |
| A worker's heap is in huge pages, faulted in before the load | 6.94 to 6.52 µs a record, side by side |
| A reading's values are worked out before any is written, and digits need no table | 183 to 134 ns, the best thousand of each. The digits alone gave 156 |
| Pages are checked at delivery, while they are in the cache | not measured alone. Checks count in later members' waits again, as they did [at first](nine-million-deliveries.md#checks-wait-for-a-pause) |
| Frames and outboxes use the thread's buffers. A client's state is prefetched while its sockets are read | not measured alone |
| A member's commit copies its runs without a search for each | that search was 22% of a reader of 64 partitions. Not profiled afterwards |
| A counting sort by client, one table for each partition's counts, and a plain histogram with the same buckets | not measured alone |

One record that waits keeps its whole lot. So once lots hold a quarter of the buffer's limit beyond what their records count for, the records that are left are copied out.

All together, and with the quicker codec, in three runs side by side with dedf5cee. Neither build had link-time optimisation.

| µs of the workers for each record | dedf5cee | after |
|---|---|---|
| the twelfth, at the day's rate | 25.9 / 31.1 / 36.8 | 19.9 / 24.1 / 29.5 |
| the twelfth, at half the real rate | 5.6 / 5.4 / 4.7 | 4.0 / 3.7 / 3.8 |
| bulk-16, at 300,000 a second | 3.0 / 3.2 / 3.4 | 1.8 / 1.8 / 1.9 |
| fleet-256 with 300 clients, at 100,000 a second | 8.6 / 8.5 / 7.7 | 4.5 / 4.2 / 4.8 |

In the last three rows the new build also had the delayed acks below, and the nodes were starved and fell behind, the old ones further. A backlog has fewer pages and sends for each record, but also work
on records that are not yet saved. So the last row in particular says little: an earlier pair that kept up, with half of these changes, gave 6.9 and 6.5. No run had an error.

## Tried and dropped

- **Huge pages that are faulted in as they are needed.** That cost more than it saved: 6.3 µs against 5.6. A third of a reader's time went on clearing them, probably because the host had to supply each first.
- **Delayed TCP acks for readers.** Linux acknowledges every page, since a reader seldom answers. Clearing `TCP_QUICKACK` now and then halved those packets. The workers took 2, 3 and 5% less, and the nodes
  3% more, 1% less and 2% more. It would also lengthen the round trip that a node's TCP measures, which times its probes for lost packets, and we did not measure that.
- **Prefetching the end of a lot** for its next record. It changed nothing.
- **An index over a parcel's bytes, in place of a page.** Not built: it could save about 3%, and every reader would need two forms of records.

## What is left

The profile is flat. Writing readings is 4% of the two workers, unpacking 6%, and the kernel 25%. No other function has over 4%. A large gain would need fewer pages and sends, or machines of its own for the generator.
