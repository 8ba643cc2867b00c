# Machines that follow the load: count records, and leave the machines to others

## The problem

Partitions shrank at night and the bill did not. [The object store](../docs/object-store.md) lets a node leave without copying its history. What was still missing was
someone to say how many nodes there should be, which should go, and a way to be rid of one that had.

## What the gauge goes by

| | |
|---|---|
| Processor time | A node that batches costs little less for much less load. In the run below three nodes used 1.5 cores for 20,000 records a second, and nine used 6.5 for fifteen times as many. A gauge that went by that would be slow to fall. Not built. |
| Waits | They say nothing until it is too late, and nothing at all about when to shrink. Not built. |
| **Records a second, against a rate for each node** | It is how [clusters are sized](../docs/sizing.md) anyway, and it does not move when nodes are added, so it cannot oscillate. The operator has to know the rate. |

A wrong rate is caught from one side: while most nodes are overloaded, the gauge asks for more. Keys and unarchived history are floors, or a quiet night would shrink
a cluster below what it has to hold.

The controller puts the count in the map. Every node can then be scraped for it, and an election does not reset it. It falls only to the most of the last 30 s, which
is enough to outlast a stall. Every autoscaler has a longer delay of its own, so we added no setting.

## Removing a node

A node could leave the map by itself once it is drained and silent. But one that was drained for repairs would then come back as a new node, and be given work. So removal is a
command. It is refused while the node runs, since its next report would make it a member again. A node that has just been stopped still counts as up for two seconds, so the
controller holds the request until it has a report or the lack of one, and scripts need no pause.

## What we had missed

The first runs moved replicas within five seconds, and we nearly called it done. But a client kept its entry node for life. A cluster that grew from 3 nodes to 150 would have had
every connection on the night's three, and a drained node was stopped with its clients still on it. Now, when nodes join, each entry node sends each client to one of them with
just the chance that evens things out, which needs no count of anyone's clients. A draining node sends all of its own away. The moves are spread over six seconds.

## The ten-minute day

The first run, of `ec38436` on an idle 32-core machine, used 62% of the node-seconds with no errors, and **missed two wait limits**: p99 was 219 ms in the evening, and the reshard wait 166.
Two fifths of this day are night, at a fifteenth of the peak. A trial of 135 s on a busy machine used 76%, since the 30 s delay and a drain weigh more in a short day.

| second | | worst p99 of a second |
|---|---|---|
| 140, 196 | three nodes start, each time | 134 and 118 ms in the dozen seconds after |
| 170 to 195 | nothing but splits | 182 ms |
| 341 to 346, 372 to 375 | nine nodes, none coming or going | 266 and 803 ms |
| 382 to 395, 438 to 452 | three nodes drain, each time | 111 and 81 ms |

So the miss was not the drains'. It was [bursts of uploads, and of deletions](object-store/sharing-the-disk.md). With both spread out, we ran it once more.
[Earlier runs](earlier-runs.md#a-day-on-machines-that-come-and-go) has the table.

| | `ec38436` | `ea90126` |
|---|---|---|
| evening's p99, and its worst second | 219 and 803 ms | 55 and 152 ms |
| reshard wait p99 | 166 ms | 82 ms |
| ramp's p99 | 43 ms | **89 ms** |
| peak's p99 | 35 ms | 44 ms |
| the longest drain | 13.6 s | 22.8 s |

**It still missed, and the ramp was worse.** From second 128 to 200, something held writes for 200 to 300 ms about every six seconds.
A drain is slower because it waits for the spread of uploads, and then for a catalogue.

## The stall every six seconds

We guessed the catalogue, which is written every five. It was not the store at all.

1. On eight cores most bad seconds followed the processor time that the host withheld, on two machines at once. And one stall of 222 ms, at night, was the virtual disk holding
   three nodes' writes together, which no mean would show. So nodes now count their long writes and long turns, and the report plots those and the stolen time.
2. With that noise known, a ramp on 32 cores had slow seconds at 84, 91, 98, 104, 110 and 115, and others at 86, 93, 100, 106 and 112. The period shrank as the rate rose, so it went by bytes.
   There were two series, and the nodes had started in two batches.
3. Ten samples a second of each thread's writes then showed it: the write-ahead log's thread wrote 2.6 MB in each, and 7 to 13 MB more every 6.15 s.

That is a checkpoint of the logs that have no chunks, which comes every 160 MB. Such a log kept 1,024 entries before its snapshot, whatever their size, and a consumer group's entry holds
all the heartbeats of an interval. Its snapshots were under 100 KB. Replicas that started together write at the same rate, so a majority did it at the same moment.

| option | |
|---|---|
| Checkpoint each log at a different point | It adds a rule, and still writes megabytes for nothing. Not built. |
| Keep 128 entries | The map's are small, and a node that lacks one is sent the whole map. Not built. |
| **Keep no more than the snapshot weighs, or a chunk if that is more** | A follower that lacks more is better off with the snapshot anyway. |

At 104,000 records a second on three nodes, the most written in a tenth of a second fell from 15.5 MB to 3.8, with a median of 2.7 in both. The host was too busy by then to compare waits.
The stalls that we traced were of 50 to 150 ms. That the first ones, of 200 to 300, had the same cause rests on their period and their rate.

Before that fix, the ramp alone, to 216,000 records a second on 32 cores, had a p99 of 36 ms and a reshard wait of 38. A quarter of the day on eight cores, with a quarter of the clients, met every limit:
p99 42 ms in the worst phase, a reshard wait of 35, 62% of the node-seconds, 4.5 s to join and 19 s to leave. It also showed the benchmark starting three nodes just after it had drained three,
by a scrape that was a second old. It now starts none that the status does not want too.
