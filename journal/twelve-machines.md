# The real day on twelve machines

## The questions

One machine cannot answer these, since its nodes share a clock, a disk and a loopback, and the generator takes half of its cores.

1. Before blocks were packed, nine machines had a p99 of over 100 ms at a tenth of the real rate, where one machine had 35. Is that still so, and how much of it is their clocks?
2. With a fifth of the bytes on the links, what gives out first on eight-core machines: the link, the disk, the loop or the cores?

## The first runs, at `5cf0c2be`

Twelve eight-core virtual machines in three zones, and seven more with six workers each. Round trips were 2 to 4.5 ms at the median and 3 to 13 at the p99, through tunnels that use the machines' own cores.
The workload was `day-readings.toml` with 240 fixed partitions, for 6 s at each rate. One run each, with no errors. Waits are delivery p50 / p99 in ms.

| records a second | 300,000 | 900,000 | 1,500,000 | 2,100,000 | 3,000,000 |
|---|---|---|---|---|---|
| one node a machine, clocks up to 26 ms apart | 53 / 91, 51 / 82 | | | | |
| clocks set to within 0.5 ms | 48 / 94 | 73 / 440 | saved 1,250,000 | saved 1,610,000 | |
| the same, on a new cluster | 45 / 71, 45 / 71 | | | | |
| that, with 90 readers and 60 pools | 31 / 60, 30 / 60 | | | | |
| three nodes a machine | 46 / 77 | 56 / 100 | 72 / 148 | 107 / 848 | saved 2,520,000 |

- **We had blamed the clocks, and they are a small part:** 3 to 8 ms of the median, and nothing that shows at the p99 beside the spread between runs.
- **The loop gives out first.** With one node on each machine it was 60 to 76% busy at 25,000 records a second each, three quarters of that in user space, and 90 to 95% when the machine as a whole was a third busy. Its profile is flat: zstd is about 15%, and nothing else is over 6%.
  With few clients it was busier still, at 80%, since entries are then smaller.
- From proposal to commit took 12 and 16 ms on average on two nodes, where a round trip and a sync should take 4. So a message waits for the loop at each hop.
- With three nodes on each, a machine sent 160 to 210 MB/s near its limit, and was half busy.

## The second questions

Since then, packing has moved to worker threads, steps end when their inputs come, and silence is judged in 0.3 s. One 32-core machine is full at 2.5 million a second, so it cannot show:

3. Do twelve machines now carry 3 million, and with how many nodes on each?
4. How soon are writes back when a zone is cut off at a high rate, and do the other eight keep up?

These runs are of `590ba09c`, built without link-time optimisation, on twelve other such machines with eight for the load. Clocks were left alone. One run each, with no errors.

| records a second | 300,000 | 900,000 | 1,500,000 | 2,100,000 | 3,000,000 |
|---|---|---|---|---|---|
| one node a machine | 46 / 83 | 57 / 146 | 68 / 324 | saved 1,710,000 | saved 1,810,000 |
| two | 46 / 81 | 57 / 107 | 72 / 412 | 96 / 281 | 143 / 913, and saved 2,930,000 |

- **With two nodes on each they nearly carry the rate, for six seconds, and are far from the wait.** A machine then sends 210 to 250 MB/s, which is near what its tunnel allows.
- One node still does not use its machine: its loop was up to 91% busy while three workers had 12% each.
- The wait at a tenth of the rate has not moved. We have still not run the floor program beside it.
- The host withheld 14 to 23% of one machine, and at the full rate a node there was quarantined.

A zone was then cut off for good, at 1,500,000 a second, with two nodes on each machine.

| | before | the 16 s around the cut | the 10 s after |
|---|---|---|---|
| saved a second | 1,504,000 | 1,414,000 | 1,622,000 |
| delivery p50 / p99, ms | 68 / 148 | 111 / 5,439 | 148 / 2,195 |
| the longest stall, s | 0.1 | **8.3** | 4.5 |

**That misses the aim of 1 s, and the promise of 5 s,** and is not traced. The lost nodes were called down within half a second, so it is not detection. In that same second the controller ordered 69 moves of leaders, some of them to nodes of the lost zone.
Loops were then about 80% busy, and another node was quarantined 13 s after the cut.

## The third questions

5. Is the lost zone mended on real links?
6. What does the floor program wait on these machines?
7. How does the whole day go on twelve, with its splits, and how many machines hold it?
8. The load's machines had nearly full tunnels in those runs. Is the tail theirs?

All these runs had two nodes on each machine, no link-time optimisation, and no errors. Each is one run, of `0d0b36d0` unless it says otherwise.

### The floor

With clocks set, 24 servers on twelve machines and 300,000 records a second, the floor's p50 was 32 to 36 ms. Its p99 was 75 to 83 ms at five of the load's machines, and 239 to 342 at the other three.
tidelog had 46 / 81 at that rate on other such machines, so the tail at a tenth of the rate is largely theirs. They differ much: on a later set, the day's night had a p99 of 39 ms.

The floor compresses nothing, and delivered a fiftieth of 3 million a second. Its run at 1.5 million delivered nothing at all, which we did not trace. So there is no floor for the peak.

### The whole day

| servers | machines for the load | saved at the peak | the peak's p50 / p99 | reshard wait p99 | longest stall |
|---|---|---|---|---|---|
| 12 | 8 | 2,510,000 | 4.2 / 18 s | 14 s | 23 s |
| 24 | 8 | 2,940,000 | 78 ms / 23 s | 19 s | 27 s |
| 24 | 16 | 3,000,000 | 45 / 119 ms | 109 ms | 0.56 s |
| 12 | 16 | 2,730,000 | 4.2 / 18 s | 12 s | 22 s |

**We had watched the wrong machines.** With eight for the load, their tunnels' threads were up to 95% busy, while the machines as a whole were half idle. The same 48 workers on sixteen machines took the tail away.
The earlier runs at 3 million had eight, so part of their tail may be that too.

Twelve fall behind either way. Each sent 207 to 266 MB/s, with loops 70 to 76% busy and half of its cores idle. Such a machine's link gives out at 230 to 365 MB/s, so we take the links for the limit.
Twelve would need fewer bytes: a machine sends about four for each that it saves.

### The lost zone

| build | servers, and load | rate | p99 around the cut | p99 of the 10 s after | saved in those | longest stall |
|---|---|---|---|---|---|---|
| `e436fcc2` | 12 and 8 | 1,500,000 | 0.97 s | 5.6 s | 1,250,000 | 11 s |
| `0d0b36d0` | 12 and 8 | 1,500,000 | 3.7 s | 5.6 s | 1,410,000 | 9.4 s |
| `0d0b36d0` | 12 and 16 | 1,500,000 | 1.7 s | 4.5 s | 1,490,000 | 14 s |
| `0d0b36d0` | 24 and 16 | 3,000,000 | 0.54 s | 0.23 s | 3,000,000 | 0.64 s |

**[The fixes](bugs/a-lost-zone-filled-one-loop.md) did not mend twelve machines.** In the second run nobody was quarantined, so that was not the whole cause.
The last run has the same rate for each machine, and passes. So it is not the rate alone: its nodes each have half as many partitions, pools and readers.
We suspect that one loop is still full, and keeps its leads. Sampling every loop through the loss would show that, and is the next thing to do.

## The fourth questions

Records now travel as rows, which halves the links' bytes, and nodes ship their logs to the store. One 32-core machine is full at 2.6 million a second with its generator, so it cannot show:

9. Do twelve machines now carry the real day, with `key_seq`, an object store and default cuts? With one node on each, or two?
10. If not, what gives out on a real link: the loop, the cores or the link? Sockets are only a sixth of the loop on loopback.
11. Do the other eight keep up when a zone is cut off?

The smallest cluster for this has the twelve, one machine for the store, and twelve for the load. Eight were too few for the load before, and sixteen enough, with twice the bytes.

These runs are of `f153ae9a`, without link-time optimisation, with `values = "json"` and `key_seq`. Each is one run, and none had a wrong record. The store was MinIO on one machine.
**The hosts were busy.** They withheld 15 to 20% of the mean server, and up to 65% of the worst. A model of the data path, which does nothing but move and check records, had 322 / 3,701 ms at 3 million a second on them, in one run.

| the real day | store | saved at the peak | the peak's p50 / p99 | reshard wait p99 | withheld from the worst machine | rolls that the controller ordered |
|---|---|---|---|---|---|---|
| one node a machine | yes | 1,500,000 | 26 / 43 s | 60 s | 30 to 50% | 522 |
| two, with a short evening | no | **3,000,000** | 95 / 261 ms | 252 ms | 25 to 45% | none |
| the same | yes | 2,290,000 | 6.3 / 19 s | 17 s | 45 to 65% | 813 |

- **The links are no longer the limit.** A machine sent 132 MB/s at the full rate, and two fifths of its cores were idle. Its busier loop was 84% busy.
- **Counts cost more here than on loopback.** At 17,000 records a second a node's loop was 42% busy, and at 125,000 it was full. A batch held 1.6 records.
- **We first blamed the store for the third row.** It took the nodes' other threads from 4 to 7% of a machine, and left the loops alone. But a run with one node each and no store collapsed in the same way, at 2 million a second.
- **Each collapse began with a remedy.** One starved machine was quarantined, and its replicas were rolled away. The full cluster then released it, and rolled them back for balance. That went round twenty times in 100 s, while loops were 75% busy and saved half of what they could.
  The controller also ordered 170 merges in the backlog, since it went by what was saved.

A zone was cut off at 3 million a second, with two nodes each and no store. That cluster was already 8 s behind after such a quarantine, so the run says nothing of the wait. **The other eight machines saved 3,006,000 a second,** while all 256 partitions rolled.

## The fifth questions

Batches are lighter, followers save keys late, intervals overlap, and a slow node in a busy cluster keeps its replicas. Only separate machines have the costly system calls and the starved hosts that those are meant for.

12. Do twelve machines now carry the real day with a store, and does one node on each suffice?
13. Do they lose a zone at 3 million a second with no ack over 5 s?
14. How much does a region that is lost at the real peak lose, and how soon does it serve again? One machine cannot make that peak beside a store.

These runs are of `3cd38a8d`, made as the last were, on another set of machines. None had a wrong record, and each is one run. **The hosts were busier still:** they withheld 1 to 54% of a server, and over a third of three of them.

| | saved at the peak | the peak's p50 / p99 | reshard wait p99 | the longest ack | rolls that the controller ordered |
|---|---|---|---|---|---|
| the whole day, two nodes a machine, with a store | 2,800,000 | 1.1 / 7.1 s | 4.4 s | 13 s | 50 |
| seven tenths of its morning, one node a machine, no store | 1,140,000 of 2,100,000 | 9.0 / 16 s | 10 s | 22 s | 4 |

- **The storm of rolls is gone, and the day still misses.** It was behind from the end of the ramp until early in the evening. Night had a p99 of 389 ms, so no target for a wait could be met on these hosts.
- **The rolls were not the whole cause.** With one node a machine there were only four, and the cluster still fell to half its offered rate, with loops 50 to 67% busy and links at 60 MB/s. Just before, it had sent half as much again.
  We suspect that pools go at the pace of their slowest partition, since one window covers them all. Then one starved leader slows everybody. That is not traced, and one machine can test it, by capping one node's processor time.

A zone was cut off at 3 million a second, with two nodes a machine and no store. **Acks took up to 48 s, so the target of 5 is missed.** The cluster was already behind, with acks of 20 s, and a machine that got half of its cores was among the eight that stayed. They saved 2.0 to 2.5 million a second.

Every node was then killed at the real day's peak, with `--ship-every 1s`, and 24 empty ones restored from the store, which had 5.2 GB of tails. We replaced the worst machine first. This run has no report, so its rate and its records were not checked.

| | | target, at a tenth of this rate |
|---|---|---|
| the age of the cut, which was whole | 4 to 5 s | 2 s |
| from the kill until 10,000 new keys were saved | 46 s | 60 s |
| until the command had read every object back | 103 s | |

**We did not get what we needed from either cluster.** Hosts that withhold half of a machine answer a different question from the one that we asked. Next time, measure that under load in the first minute, and replace those machines or give the cluster back.

## The sixth questions

One machine can cap a node's processor time, but it cannot make 3 million records a second beside 24 nodes and a store, and its system calls are cheaper.

15. On hosts that withhold little, do twelve machines carry the real day with a store? What does it send across zones, for the bill?
16. Do they lose a zone at 3 million a second with no ack over 5 s, and do they get over one starved machine?
17. What gives out on nine?

The cluster is as before. This time a spinner on every core measures what each host withholds before any run, and the worst machines are replaced.

These are whole release builds, with link-time optimisation, `values = "json"`, `key_seq` and MinIO on one machine. Each row is one run, and none had a wrong record.
Under the spinner, 21 of 25 machines lost at most 6%, so none was replaced, and the best twelve became the servers. **That test misled:** under the real load the same machines lost up to 56%, and which ones changed from minute to minute.
Perhaps a host withholds more from threads that sleep and wake than from a spinner. After the first lost zone we swapped the three worst servers for machines of the load.

| the real day | build | saved at the peak | the peak's p50 / p99 | reshard wait p99 | across zones |
|---|---|---|---|---|---|
| twelve, two nodes each, with relays | 18317e08 | 3,010,000 | 71 / 239 ms | 381 ms | 0.88 |
| twelve, one node each, with 1 GiB | 18317e08 | 2,110,000 | 4.1 / 10 s | 4.4 s | 0.81 |
| twelve, two nodes each, in one cell | 799423e1 | **3,000,000** | **57 / 222 ms** | **155 ms** | 0.88 |
| nine, two nodes each | 799423e1 | 2,090,000 | 6.6 / 11 s | 8.6 s | not read |

The last column is the bytes that servers' sockets had acknowledged towards servers of other zones, for each of the 70.2 GB that were saved. It leaves out clients that used another zone. Nodes also sent the store 0.44 for each, in tails and objects.
We did not run the floor program beside these, so the 150 ms that its tail could excuse is not claimed, and 155 would miss it anyway.

- **Twelve carry the day, and did so with one or two machines in quarantine** for much of the ramp or the peak. Their other loops were 45 to 80% busy. A machine was shed once its host took a third or more, which is [the cure that the simulator predicted](one-starved-machine.md).
  It then stayed idle for 40 to 60 s, though its host soon took only 3 to 10%.
- The hosts, the link-time optimisation and the code all differ from the fifth runs, so the gain cannot be divided among them. Nor can one run each show that one cell beats relays.
- **One node still cannot use a machine.** Its loop gave out at 210,000 to 260,000 records a second. Two loops stayed over 90% busy, while most machines were half idle. The rest went at their pace, and they kept 19 to 25 leads each.
- **On nine, the spare machines give out.** Two were starved and quarantined at the peak. The other seven had loops 45 to 85% busy, and sent up to 240 MB/s, which is near what a tunnel has carried. We did not trace which of those was the limit.

| a zone is cut off at 3 million a second | saved in the 25 s around it, and the 30 s after | p99 in those | the longest ack in those | withheld from the other eight |
|---|---|---|---|---|
| 799423e1 | 2,920,000 and 2,170,000 | 4.9 and 18 s | 8.8 and **21 s** | over a third of four at times, and 56% of one |
| 99677b30 with [the loop's lock](bugs/the-loop-waited-for-a-nice-thread.md) mended, on other servers | 3,000,000 and 3,000,000 | 0.75 and 0.45 s | **5.1** and 3.1 s | 39% of one, and under 30% of the rest |

**Both miss 5 s,** where the fifth runs had 48. In the second, eight machines carried the whole rate and the repair, with loops 60 to 85% busy. We put the difference down to the hosts rather than the build, without proof.
The 5.1 s is not traced: the starved machine had been losing and regaining its leads since before the cut, when an ack had already taken 3.3 s. In the first, two nodes with time to spare lost all their leads during the repair, which we did not trace either.

Three starts failed by our own scripts: new nodes joined the last run's cluster before that had been killed, a workload had both `values` and `record_bytes`, and `init` probably came before the store was up. The cluster took 99 core-hours.
