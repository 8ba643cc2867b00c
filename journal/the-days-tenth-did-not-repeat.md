# The day's lost tenth did not repeat, and its 50 MB are a monitor's

## The problem

`day.toml` may not get worse. [The release's timings](timing-release-0.4.md) had 11% fewer records a server CPU-second than 9d3d730a, from one quiet pair of runs. The largest node had grown from 200 MB to 250.

**The 11% did not repeat.** Two quiet pairs of whole days were level, and four pairs of short ones lost 0 to 8%. One build's own quiet runs differ by up to 14%.
**The memory is real.** It is the search for [groups' lag in seconds](lag-in-seconds.md), which each scrape of `/metrics` may start on the controller's node. That search also takes about 1% of the nodes' time.

These are plain release builds, in turn, on an idle 32-core AMD EPYC virtual machine: a new one for each table. Seeds rise from 50, and are the same for each round's builds.
A script read each thread's times from `/proc`, and scraped every node each 2 s, beside the benchmark's own scrapes. The first two tables' runs were under `perf record -a -e cpu-clock -F 199`.
Times are CPU-seconds over all nine nodes. A star marks a run from which the host withheld over 15.

## The whole day

*Outline* is 64111e75 with [the change below](#a-search-without-members). No record was wrong. Every run met its limits but the outline's second.

| | 9d3d730a | 64111e75 | outline |
|---|---|---|---|
| withheld by the host | 9 / 3 / 3 | 80\* / 3 / 2 | 17\* / 180\* / 3 |
| **thousand records a server CPU-second** | 36.6 / 38.1 / 38.5 | 34.3\* / 38.1 / 38.9 | 34.9\* / 32.2\* / 37.1 |
| the generator's time | 650 / 615 / 614 | 710 / 640 / 611 | 685 / 715 / 641 |
| reshard wait p99, ms | 37 / 37 / 37 | 39 / 38 / 38 | 39 / **78** / 38 |
| mean interval, ms | 23.9 / 24.0 / 24.5 | 23.5 / 24.4 / 24.2 | 23.5 / 22.9 / 24.1 |
| **largest node, MB** | 197 / 197 / 199 | 248 / 247 / 253 | 240 / 240 / 233 |
| median node, MB | 176 / 175 / 177 | 185 / 186 / 185 | 186 / 190 / 191 |
| largest heap, MB | 87 / 90 / 91 | 108 / 113 / 115 | 106 / 104 / 102 |
| HTTP threads' time | 1.7 / 1.7 / 1.6 | 7.8 / 7.3 / 6.8 | 4.2 / 4.4 / 4.0 |
| scanned in files, MB | 0 / 0 / 0 | 181 / 228 / 180 | 109 / 206 / 157 |

The largest node was always the controller's. This is where the time went in the two quiet pairs:

| | 9d3d730a | 64111e75 |
|---|---|---|
| loops: user; system | 291, 288; 105, 104 | 299, 287; 93, 99 |
| writer threads, over nine tenths in the kernel | 211, 207 | 208, 204 |
| the log's threads | 32, 31 | 31, 29 |
| those of chunks, reads and other writes | 42, 41 | 44, 42 |
| workers | 6.5, 6.6 | 6.8, 6.2 |
| **HTTP** | 1.7, 1.6 | **7.3, 6.8** |
| million TCP segments, on the whole machine | 45.6, 45.4 | 44.4, 44.9 |
| thousand syncs of the log | 104, 102 | 104, 103 |
| million times that a loop, a writer thread or a log's thread was given a core | 1.02, 0.99; 0.54, 0.52; 0.64, 0.63 | 0.96, 1.02; 0.46, 0.50; 0.46, 0.45 |

By the mean of all three profiles, the disturbed one included, the kernel has 358 and 360. The replica crate rose from 37 to 41, of which about 2 is `Appender::add`.
Collections and iterators of `alloc`, `core`, `indexmap` and `smallvec` rose from 28 to 37, and we did not find their callers. Most other differences between symbols are code that has moved.

## A day of a quarter of the length

Each phase was cut to a quarter, so reshards are four times as dense. The host withheld at most 3. Every such run of every build ended with status 1.
We suppose that partitions cannot follow so steep a ramp within `partition_error`, but **neither the missed limit nor the counts of wrong records were kept.**

| | 9d3d730a | 64111e75 |
|---|---|---|
| thousand records a server CPU-second | 37.1 / 34.9 / 35.3 / 32.6 | 35.9 / 32.0 / 34.2 / 32.5 |
| the generator's time | 151 / 161 / 164 / 173 | 161 / 178 / 167 / 176 |
| mean interval, ms | 23.6 / 22.7 / 23.3 / 22.2 | 23.1 / 22.3 / 22.7 / 22.5 |
| largest node, MB | 184 / 180 / 180 / 174 | 210 / 224 / 222 / 229 |

The medians differ by 5%, and the new one is inside the old one's range. So a loss of a few percent among dense reshards is neither shown nor ruled out.

**The generator's time moves with the nodes'.** The product of the first two rows is 5,600 to 5,800 in all eight runs, and the interval shortens as both grow.
We take that for the machine's own speed, which changes although the host withholds nothing, and for slower passes that then leave a shorter interval. The two were not told apart.
In the release's one quiet pair, too, the generator took 4.8 cores in place of 4.2. Each build runs its own generator, so that is a hint and no proof.

## A search without members

The survey behind `/metrics` describes each group in full. So it sums a lag for each of the day's 2,000 members, and its search reads on until it has met a record of every member. It shows only the group's oldest.
9d3d730a asked for one sum, and read nothing.

The change adds `Admin::outline_group_in`, which is `describe_group_in` with the list of members emptied. `survey.rs` and `groups.rs` of the dashboard call that, and `group_lag` returns its lag.
The search then ends at each partition's first record. It is 83e08105, which the next commit removes: about ten lines, and **no test was run on it.** *No search* is the same build with `Ages::renew` skipped. The host withheld at most 3 from these short days.

| | 64111e75 | outline | no search |
|---|---|---|---|
| **largest node, MB** | 232 / 230 / 234 / 223 | 208 / 222 / 208 / 217 | **189 / 184 / 185 / 184** |
| largest heap, MB | 95 / 92 / 94 / 87 | 81 / 88 / 81 / 89 | 69 / 67 / 66 / 71 |
| HTTP threads' time | 1.7 / 1.8 / 1.9 / 1.8 | 1.0 / 1.1 / 1.2 / 0.9 | 0.3 / 0.3 / 0.3 / 0.3 |
| scanned in files, MB | 79 / 94 / 97 / 78 | 63 / 67 / 42 / 43 | 0 / 0 / 0 / 0 |
| thousand records a server CPU-second | 35.7 / 33.0 / 31.5 / 32.2 | 32.5 / 32.9 / 29.9 / 35.6 | 33.4 / 33.2 / 31.8 / 34.7 |
| reshard wait p99, ms | 38 / 38 / 39 / 38 | 38 / 38 / 42 / 38 | 39 / 39 / 38 / 37 |
| `real-peak` with `json`: million saved a second | 2.99 / 2.99 / 2.86\* / 2.99 | 2.97 / 3.00 / 2.89 / 2.99 | |
| its thousand records a CPU-second | 213 / 204 / 198\* / 209 | 212 / 217 / 201 / 214 | |
| its delivery p99, ms | 272 / 528 / 1,810\* / 249 | 305 / 198 / 938 / 217 | |

**Without the search, the largest node is within about 5 MB of the old one.** The outline gives back only 10 to 20 MB and half of the HTTP threads' extra time, which is 0.4% of the day's and does not show in the total.
The rest is presumably a page from every partition, for three groups at once. Searching fewer partitions at a time, or asking replicas for a record's time without the record, would be the next things to try.

## Wrong guesses

| guess | what the quiet whole days show |
|---|---|
| The interval is still shorter, [as it once was](the-day-and-the-peak-again.md) | 24.0 and 24.5 ms, against 24.4 and 24.2. Packets and syncs are level too |
| Tries to pack random values | zstd has 1.5 and 1.6 of about 690, and no cutter shows in the nodes |
| Hand-offs to threads | The loops and writer threads are woken no more often, and the log's threads over a quarter less |
| Checksums and digests | 17.2 and 18.0, with the disturbed run |
| Key tables, or the audit trail | The day has no `key_seq` and is not secured. Neither shows |
| The allocator | mimalloc has 20.1 and 20.0, and page faults rose by 4% |
| That members were most of the search's cost | They were half of its time, and a quarter to a third of its memory |

One pair of runs cannot show a tenth on these machines, even if the host withholds nothing.
