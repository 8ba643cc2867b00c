# Failover in half a second, and none for a busy node

## The problem

A paused or cut-off node held writes for 0.85 to 1.3 s, and a crash for up to 0.35 s. Silence counted as death only after 0.7 s, since a healthy node could be silent too:
its pings waited behind records, and its loop said nothing during a long turn. Even 0.7 s was too short for a starved cluster, which had bursts of elections.

## The design

1. **A control connection** between peers that share a group carries requests for votes, granted votes, the metadata group, the map, and repeats of a ping.
   The first ping stays on the main connection, so a healthy link sends no more than before, and a main connection that is stuck alone is still found and dialled again.
2. **Three unanswered pings are a failure.** Each gets as long as the slowest recent answer, or this node's own latest tick, and 50 ms at least.
3. **A deputy thread** answers for a loop that has been away from its sockets for 50 ms to 2 s. It writes only where bytes lie unread, so it also shows that the link works both ways.
4. **Verdicts are shared** with the peers that a node is at work with. One counts as a lost ping, and a node that has no link to the accused avoids it without dialling.
5. **A client leaves a silent entry node after 0.35 s,** unless that has lately been busy or late.
6. **Five races that each cost a timeout** are closed: see below.

Three things relied on the order of one link. The causes of a branch must precede a group's messages, so they go on both connections.
A refused vote must follow the entries that the candidate lacks, so it stays on the main one. News of a partition should precede its first election, and both now take the control connection.

Votes go first to the disk only in that records wait in front of the log, and votes do not. We did not reorder the write-ahead log: promises and watermarks rely on the order of its writes.

## Results in the simulator

Nine nodes and 18 gateways. This is the longest wait of any write, clients' moves included, as the median and the worst of the runs, in ms.

| fault | runs | before | after |
|---|---|---|---|
| a leader crashes | 8 | 22, 134 | 22, 24 |
| it crashes inside a merge | 48 | 22, 254 | 11, 50 |
| it is paused there | 48 | 914, 927 | 357, 494 |
| it is cut off there | 48 | 914, 929 | 356, **503** |
| the controller's zone falls silent | 8 | 927, 929 | 445, 485 |
| the same among 240 nodes, with 60 gateways | 8 | 1,659, 2,459 | 883, 943 |
| among 999 | 1 | 1,893 | 1,797 |

These figures are from before the last of the races below was closed. Since then all 48 cuts have been within 500 ms.

Among 240 a node made 21 to 28 dials meanwhile, where it had made 38 to 46. Among 999 the count stayed at about 37, and the longest waits began after the elections were over.
We suspect dials into the lost zone, which still get 0.7 s, and have not traced them. Sharing verdicts adds a third to a half to the packets of that second.

In `long_turns_start_no_election_and_move_no_client`, six nodes have turns of a second. They asked for 206 votes, and clients dialled 108 times. Now both counts are zero.

## Results with real nodes

These are the three `-at-peak` workloads at a tenth of their rate, on a shared machine at a load average near 100. Each cell is one run of four faults, and gives the time until writes were back, in ms.
No run lost, doubled or reordered a record. We have not run them at their full rate.

| fault | target | dedf5cee | after |
|---|---|---|---|
| crash | 150 | 58, 85, 149, 367 | 95, 104, 115, **292** |
| pause | 500 | 1,021 to 1,158 | **623 to 715** |
| cut | 500 | 846 to 1,024 | 362 to 380 |

At a twentieth of the rate, with 50 clients and 12 faults, the longest such time for any event was 481 ms with pauses, and **301** ms with crashes.
So real crashes show no gain that we can tell from noise. We have traced neither miss. The slow pauses fit clients that had lately had late acks, and so waited 0.65 s.

Records for each CPU-second changed by -13%, +8% and +5% in the three pairs. The builds differ by other changes too, so that shows only that there is no large cost.

## The races

Once detection took 0.3 s, most runs were over in 0.36 s, and a few were not. Traces showed why.

| wait | cause | fix |
|---|---|---|
| 250 ms more | A write was routed in the very turn in which its leader was found down, by a replica that had yet to hear so. It was dropped | routing asks the detector too |
| 250 ms more, by reading | A probe was passed to the dead leader by a node whose own verdict came a moment later | [recent probes](../crates/node/src/routing/passed_on.rs) are routed again |
| 150 to 400 ms more, by reading | The follower with the longer log had asked for votes too early, and waited for its retry | it campaigns when a shorter log asks |
| up to 500 ms | The controller had just told a leader to hand over to the dead node | a handover ends when its successor is down |
| about 130 ms more | A batch that was lost with the old leader, and sent again, was timed from its first sending. That lengthened the entry node's timeout | such a straggler no longer lengthens it |

We measured only the first by itself. It took the worst of 48 crashes from 254 ms to the figure above.

## What failed on the way

- **A new connection first had to earn the short timeout,** for 3 s. A client that had just been invited to its zone then waited 0.65 s. Now only one that has just left a silent node is patient.
- **The deputy's word counted only if the node's last envelope said that it heard us.** On a quiet link that is false, and one long turn still started an election.
- **The deputy spoke to clients only after 100 ms.** Four of 600 then moved at the start of a flood. It now speaks after 50 ms, and late acks make a client patient.
- **Shared verdicts made a partial cut worse.** With 40 of 120 nodes cut from 40 others, the median of the longest waits was 4.2 s, and a quarter were over 5 s.
  An entry node no longer checked the replicas that it had heard were down, and so never concluded that it was on the wrong side. A verdict now counts for that too,
  and all hearsay is dropped when an accused node answers.
- **A quick election hid a way out.** An entry node whose only peer was cut off too had found a third node while it searched for the controller. It now tries a stranger once every peer has refused.
- **Leaders with full links were deposed,** now that votes got through, and 3 of 40 floods of thin links then missed their limits. A long round trip is now lag only on a link that carries little.
- **A slow disk went unnoticed** in one scenario. It had been found by the chance of three pings in one report. Too few timings of a slow disk now count towards the next report.
- **We deleted the rule of one large frame at a time on a thin link.** A light writer then waited 5.5 s, since its own records still queue behind frames. So `thin.rs` stays.

## What was deleted

The padding that timed a node's own links, and the excuses that slow peers made for each other, are gone. A link now trickles if it carries under 400 kbit/s while a frame is unfinished.
That also replaces a third trickling leader, which was a known issue. The cost is that where every link is under that rate, each leader in turn is deposed over a large record.

Lag, zones, laggards, quarantine and the client's rules for slow holders stay. They judge slowness, which a control connection does not show.

## 240 nodes on one machine

A stress test had 240 nodes on six full cores save under half for 30 s after a zone was cut off. The simulator, whose nodes do not share processors, shows nothing like it.
So we ran 240 real nodes on three cores at 1,000 records a second, with the build before this change. They saved a fifth after the cut, and there were two causes.

- **The tool that cuts the network took 39% of the cores before any fault.** Its thread in each node read a file 200 times a second, and up to 2,000 times in a node that was cut off. It now does so 50 times.
- **Doubts made dials, and dials made doubts.** Dials rose from 150 a second to 7,500, and the connections' ends from 10,000 to 71,000, while nearly every node was overloaded.
  An overloaded node now checks no strangers and shares no verdicts, and its timeouts grow with its own lateness.

A build that had the control connection, but not those rules for overloaded nodes, collapsed too.

With the final build we ran 240 nodes once, on six full cores at 3,000 records a second. They saved 1,737 in the second after the cut, and over nine tenths of the load in the first 15 s, with five changes of leader.
**The dials are not cured.** They stayed at 2,400 to 5,700 a second, and the connections' ends rose from 9,400 to 48,000 in 21 s. We did not count the cut-off nodes' dials apart from the others'.
In the last 4 s the nodes got only 4.6 cores, and saved 1,230 a second. The run ended there, so its records were not checked.

## 16,384 partitions

Six nodes on three cores were offered 10,000 records a second. They saved about 3,000, with 65 to 170 changes of leader a second. Half of their time went on weighing every replica's tables whenever one grew.

Tables now have running totals. The controller's tick and the review of followers that have readers stretch with the number of partitions, and no leader is moved for balance in an overloaded cluster.
With all of those, the same run saved everything, with no error. We did not measure them apart. Delivery p99 was 0.6 to 2.4 s, since the cores were still full.
A node whose start is in doubt still looks at every group in each turn, until that doubt ends.

## The dials were the cut-off nodes' own

240 simulated nodes lost a zone, and we counted the new connections of each side, for each second from the 8th to the 16th after the cut. The 160 survivors had about 120.

| change | the 80 that were cut off |
|---|---|
| none | 2,700 to 4,400 |
| a lost zone counts among a node's first twelve witnesses, so it does not dial 48 or 192 | 2,300 to 3,700 |
| peers that are down, and that nothing has needed for 3 s, take turns at two dials a second | 1,000 to 1,400 |
| both | the same, and 1,800 in place of 2,500 in the first two seconds |

Our first try at the second gained nothing: a dial that timed out was at once made again by another path. As soon as any peer answers, all are dialled.
What is left is each node's witnesses, the voters and the members of its groups, every 1.5 s. We have not repeated the real run.

## A second try at deleting `thin.rs`

All 33 scenarios of links pass without it on their usual seeds. But on one of 16 seeds a light writer then waited 6.3 s, and with it none waited 5 s. So it stays.

## A cut-off node opened its Kafka port again

On a machine at a load of 94, one or two of 40 cut-off nodes had their Kafka ports open 15 s after the cut. An overloaded node never counted itself cut off, so one long turn opened the port.
A node that is cut off now stays so through an overload, until it reaches most voters or most of its peers.
