# A busy node says so, and owes an answer for each batch

## The problem

[A short flood left the cluster collapsed](bugs/a-flood-left-the-cluster-collapsed.md). A node pushes back by leaving sockets unread, and clients guessed what the silence meant. Each wrong guess was a dial or a probe, which made the silence longer.

We used three tests. In the first two, three real nodes share one core and have 256 partitions.

- **The flood:** 10,000 gateways send 5,000 records a second, then 50,000 for 5 s, and then 5,000 again.
- **The outage:** 3,000 gateways send 12,000 a second over TLS, and all their packets vanish for 60 s.
- **The scenario:** `a_cluster_recovers_from_a_short_flood_by_many_gateways`, with 600 gateways. The simulator had read everything in order of arrival. It now hears peers first and clients in rotation, and can charge for system calls.

The machine had 32 cores and a load average of 55 to 160, so real rates vary by a factor of two. A *light write* is one to another stream.

## The design

1. **A client that waits is [told so](../crates/node/src/admission/reassurance.rs),** with how long the node may now be silent: 0.25 ms for each client that waits, between 0.2 and 2 s. So a node sends at most 4,000 such words a second until 8,000 wait. This replaces two timers that did the same for large frames only.
2. **The entry node [owes an answer](../crates/node/src/batching/owed.rs) for each batch.** It says `Overdue` after 0.24 to 0.7 s, and `Unavailable` as soon as it loses the peer that had the batch. Until then a producer only pings its connection. After any word of trouble it keeps the time as it used to, so failover takes the paths that were already tested.
3. **A partition's probes share one request,** behind its records. They are not in the same request, since a probe takes other routes and needs no room.
4. **Greetings have a line of their own,** of 128 a turn, so neither a peer nor `status` waits behind the crowd. Only a handshake's first step counts towards the 8 a turn.
5. **A client that every node turns away for want of room backs off to 10 s.** Other failures keep their 0.5 s. Two dead nodes of three, at 2 s each, would nearly use up the five seconds that are promised. That was reasoned, and not run.

## What each gains by itself

One run each, with switches in a build shortly before the last. The floods ran for 15 s after their end, and the scenario for 20 s.

| | flood: backlog saved after, s | light write, s | batches and probes for a saved record | scenario: records left | dials | probes |
|---|---|---|---|---|---|---|
| without 1 and 2 | never | 20 | 3.2, and 137 at the end | 11,529 | 9,636 | 38,461 |
| without 1 | never | 20 | 1.0, and 64 at the end | 11,473 | 9,593 | 22,665 |
| without 2 | 7 | 2.0 | 1.6 | 4,028 | 0 | 131,255 |
| without 3 | 3 | 1.3 | 1.0 | 192 | 0 | 121 |
| all | 7 | 2.6 | 1.1 | 189 | 0 | 55 |

The first ends the collapse. The second removes the probes, which matters more as nodes have less time. The third shows no gain here, since few probes are left.

After an outage of 10 s, the fourth cut dials from 4,520 to 3,600 and the longest `status` from 1.6 to 0.8 s. The backlog took 9 s without it and 10 s with it.
In its unit test, the fifth cuts a client's dials from over 120 a minute to under 30.

## Results

| | cec5bfce | earlier builds of this | as committed |
|---|---|---|---|
| flood: backlog saved after, s | never | 2 | 6, 4, 6 |
| flood: longest light write, s | 14.6 | 1.3 | 2.3, 2.2, 1.8 |
| outage: backlog saved after, s | never | 18 | 33, 32, **and twice not within 40** |
| outage: longest light write, s | 12.8 | 1.6 | 2.0, 2.4, 4.5, 1.7 |

The last column had four cores in place of eight, with another test beside it, except for the last outage. The two that failed still owed 448,000 and 207,000 records, of 720,000, where cec5bfce owed 573,000. The run of 18 s had P-256 certificates, which were not kept.

Four later runs of b3e7eb52 had eight cores each, at a load average of 20 to 50. The flood's backlog was saved after 15 and 12 s, with light writes of 2.9 and 3.0 s.
The outage's was saved once after 32 s, and **once not within 40,** with 178,000 records owed. The calm load alone took 94% of the nodes' core.

**`day.toml`,** alternately with cec5bfce, on a host that withheld processor time in five of the six runs. None lost, doubled or reordered a record.

| | cec5bfce | b3e7eb52 |
|---|---|---|
| seconds withheld | 1,330 / 124 / 299 | 3 / 274 / 320 |
| reshard wait p99, ms | **50,070** / 37 / **80** | 37 / **68** / **61** |
| records a server CPU-second | 14,900 / 24,000 / 18,800 | 24,900 / 18,800 / 18,300 |

**Failover.** Six real nodes on two cores took 20,000 records a second. The builds ran alternately. These are acks' waits around the fault, in milliseconds.

| | p99.9 before | after | longest before | after |
|---|---|---|---|---|
| kill | 379, 295, 291 | 97, 295, 139 | 428, 316, 301 | 338, 328, 179 |
| pause | 918, 942, 913 | 909, 897, 897 | 974, 1,004, 965 | 976, 1,068, 956 |
| cut | 930, 946, 926 | 942, 999, 893 | 984, 1,007, 981 | **1,131, 1,094, 1,032** |

The one longest wait after a cut was 50 to 150 ms worse in all three pairs, and we have not traced that. The simulator's `failover` example shows nothing like it. Its worst of 30 seeds went from 269 to 253 ms for a kill, from 945 to 927 for a pause, and from 892 to 871 for a cut.
By design, a node that freezes while over 800 clients wait is left up to 1.8 s later.

**A calm day.** In the `gateways` example a gateway has 10.0 packets a second, as before, and a record 1.01 between nodes, where it had 1.00. Before the flood the nodes used 69% of their core, and had used 76%, which is within the noise.

## What failed

- **We kept a plain timeout of 10 s in the producer, in case a node broke its word.** After the outage, large frames waited longer than that. Probes rose to 100,000 a second, and the backlog was not saved. The time now runs from the node's last word.
- **We deleted the producer's own measure of the round trip.** On thin links 20 of 48 seeds then stalled, where none had. It is back, for acks that are no longer owed.
- **The node timed only the acks that it still waited for.** Once the round trip passed the timeout it measured nothing, and called every batch overdue. It now times one straggler for each partition.
- **On losing a peer, the node gave up on every partition with a replica there.** Among 240 nodes the extra probes made too many dials, on 5 of 8 seeds. It now remembers where batches went.
- **A resend can carry new records too.** A late ack of the first attempt paid for it, and nobody timed the rest. `a_shut_window_changes_no_outcome_order_or_deadline` found that.
- **Two handshakes a turn, in place of eight,** made 6,120 dials for 3,600, and the backlog took 13 s for 10.
- **Cheaper curves.** P-384 takes about half of the nodes' time in the first seconds after an outage. We put X25519 first, and rustls still chose P-384: it ranks X25519 and P-256 as weakened. We left its choice alone.

## The outage, again

We had three guesses at why the outage's backlog drained slowly: repeated probes, the read budget for large frames, and elections. To test them we added a scenario, `a_backlog_from_an_outage_is_saved_with_few_probes`. It showed the first, and a cause that we had not guessed.

6. **A pool does not probe again while its node has said nothing but `Busy` since the last probes,** for up to 10 s. More would only wait behind those.
7. **In a crowd, the silence grows with a client's wait,** to at most 2 ms for each client that waits. The bound of 4,000 words a second took no account of what a word costs, and the simulated nodes spent two thirds of their time on them. Nothing changes while 100 clients or fewer wait, nor in the first 0.4 s of a wait. Otherwise a node that freezes is left later, by at most what the client had waited already.

| the scenario's first seed | backlog saved after, s | probes | words a second in the worst of it |
|---|---|---|---|
| before | not within 60 | 171,050 | not counted |
| with 6 | not within 60 | 24,659 | 12,000 |
| with 6 and 7 | 43 | 21,008 | 4,900 |

We had set that scenario's limit at 40 s before we first ran it. It missed that until [the control connection](quick-failover.md) came.

The real runs were one each, at a load average of 100 to 200, so their times say little. Only 63fe131b was built with LTO. Only the last has 7. With that build the flood's backlog was saved after 5 s, with light writes of 1.6 s.

| outage of 60 s | backlog saved after, s | batches and probes a saved record | records a CPU-second, while overloaded |
|---|---|---|---|
| no TLS: 63fe131b | 11 | 0.39 | 95,000 |
| no TLS: without 6 | 20 | 0.48 | 66,000 |
| no TLS: with 6 | 17 | 0.36 | 60,000 |
| the same, with a budget of 256 KiB at least, and seven eighths for large frames | 14 | 0.35 | 63,000 |
| TLS, eight cores: with 6 | 26 | 0.39 | 37,000 |
| TLS, four cores: two builds | **not within 40,** twice | | |
| **TLS, eight cores: as committed** | **18** | 0.48 | 54,000 |

- **The read budget is not the cause,** so that change was not kept. Nor were there elections in the runs whose rows we read.
- **With TLS, the first 5 to 10 s go on handshakes,** and nearly nothing is saved. Each takes a node about 2.4 ms. We still left rustls its choice of P-384.
- **On four busy cores the test measures its generator.** In one such run the workers waited four times as long as they ran, and made 60 handshakes a second.
- **The loop made the kernel walk every client.** It added the clients' poll to its own whenever they fell quiet for an interval, and Linux checks each socket then. That was 3.4% of a profile with 1,500 clients on each node. It now waits on the two side by side.

## What is left

- **Handshakes run on the node's loop.** In the simulator, dials also hold up a node's peers, and nothing is saved for the first 12 s or more.
- Slot writers keep their own time, and their questions travel alone.
- Several scenarios pass their own seeds and fail others, before this change too. At cec5bfce, `overload_on_thin_links_only_slows_the_flood_down` failed 15 of 160. It failed 22 before the straggler was timed, and was not counted again.
- `none_of_several_equal_disks_is_called_slow_in_a_flood` failed 2 of 24 at cec5bfce, and its first seed after this change. The last disk to work off a flood was called slow at once. It now gets the usual 2 s from the flood's end.
