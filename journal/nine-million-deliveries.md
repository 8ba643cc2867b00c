# Nine million deliveries a second

## The problem

At its real rate the day has 3 million records a second, and three groups read each. That is 2,000 members and 256 partitions. We allowed the
read side 4 cores in the nodes, and 6 in the generator, which must still check every record. `workloads/fan-out.toml` is that peak, with few producers.

## Where the time went

We profiled a sixth of it: 500,000 records a second and 334 members, on a busy machine. The figures are cores, multiplied by six.

| | before | after |
|---|---|---|
| readers: decoding, checking and timing each record | 3.4 | 1.5 |
| readers: the client library and tokio, for each page | 1.5 | 1.3 |
| readers: the kernel | 1.4 | 1.2 |
| nodes: making pages | | 0.9 |
| nodes: sending them | | 2.2 to 2.9 |

**Our first guess was wrong.** We expected the nodes' work on each record for each subscriber to matter, and planned a page format in hash order, so that every
member could be sent a slice of one shared buffer. But making pages is a quarter of the nodes' part, and its sorts are a fifth of that. The format would have saved
perhaps half a core, and readers would have lost the order of offsets. It was not built.

The cost is the number of pages: one for each subscription in each batch interval, or about 140,000 a second. That is the same at a tenth of the load.
Sending less often would spend the 50 ms. Members of one process could share their connections, but a real fleet's members are separate processes.

## What was kept

- **The checker fetches a page's keys together.** It has 12 million runs, and nearly every look at one missed the cache, one miss after another. It now decodes
  the page, touches all of its runs in one tight loop, and then judges them. The rules are unchanged.
- **A page that is near no seal is dropped whole** from the reshard wait, where each record was compared with the seals.
- **A reader allocates nothing to move its position**, and the usual two bytes before a record skip the general decoder.

On an idle machine, in alternating runs with 16 workers:

| | before | after |
|---|---|---|
| the generator's cores, of which producers take about 4.7 | 10.1, 10.7 and 12.5 | 9.1, 9.3 and 11.3 |
| the twelve nodes' cores, writing included | 8.6, 8.9 and 13.4 | 8.7, 9.0 and 11.1 |
| delivery p99, ms | 43, 44 and 214 | 43, 43 and 231 |

In the third of each, the host kept the machine's processors waiting. No run had an error.

## Checks wait for a pause

This was undone once [checks had become cheaper](cheaper-clients.md).

About 200 members share a worker's thread, and their pages arrive in one burst. So each waited for the checks of those before it, and that counted as delivery time.
A page is now timed when its member gets it, as before, and checked when the thread is idle. If 50,000 records are unchecked, members wait again.

This changes the benchmark and not the log, so mind it when comparing with older figures. It is small. In three alternating runs of the sixth, on the busy machine, the median
delivery came 2.3 to 2.6 ms before the median ack, where it had come 1.3 to 1.8 ms before. We have no measurement of its effect on p99.

## Tried and dropped

- **Huge pages.** The misses that remain are mostly of page tables. With huge pages the generator took 7% less on the busy machine, and 6% less in the one
  undisturbed run on the idle one. The nodes gained nothing, and took 40 MB more each. They are the same program.
- **A waker for each socket**, so that a member's turn does not look at its two idle connections. It saved 2% of the readers' time, for 40 lines.
- **Taking the nodes' read side as the difference from a run without readers.** That run used *more*, 12 cores against 9. With only 24 connections a node has no
  batch interval, and makes many more entries.

## Writing a reading

Once the benchmark played readings, their JSON was the generator's largest cost, a tenth of it. The loop over sensors divided by each period, and each digit was a branch that could not be foreseen.
Unrolled, and with eight digits at a time from a table, a reading takes 163 to 166 ns, from 366 to 370 (three alternating runs, the best thousand of each). A million readings are the same bytes.
The rest of that profile was the pool's bookkeeping (22%), the checker's table (8%) and drawing keys (5%), nearly all misses. They cannot be tuned on a busy machine, so they are as they were.
