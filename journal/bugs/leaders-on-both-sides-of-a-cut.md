# Leaders on both sides of a cut

**Found by** [a cut on six machines](../power-loss.md#a-cut-that-does-not-follow-the-zones), which held writes for 9.7 s. Scenarios: `sides.rs`.

## The cause

A cut that follows the zones leaves every majority on one side. Any other cut leaves some on each. A client has one home, and a home
reaches one side. So a pool saved one side's records, gave up on its home after two seconds, and moved. If it landed on the other side,
the two sets of partitions changed places. That was our guess, and the simulator bore it out at the first try. With 24 nodes it was worse
than on the machines: in most runs some write waited until the cut healed.

The random search could not see it. When it demands progress, one connected set of nodes holds every majority.

## Options

- **Dial the leader**, as `--routing direct` does. Only a receipt names the leader, and none comes. It would also take a connection for each
  leader, from every client. Not tried.
- **The client looks up the replicas when a lane stalls.** It needs no change to the protocol. But every crash stalls lanes, and
  50,000 clients would dial the two survivors. Not tried.
- **A node says when it reaches no majority of a group, and names a member that it cannot reach.** Chosen. We call that a *referral*.
  One lost node causes none. Only probes and calls are looked at, so a healthy write costs nothing more.

A pool keeps its home, and opens a *bypass* to the node that was named. Any node relays, so one bypass serves that whole side. A partition that
is referred tries the bypasses that are open before another is dialled. There are at most four, and each is closed after 30 s.
A client that only makes calls takes the referral as its next home.

## What failed on the way

- **Waiting until a node was sure.** In a large cluster a home has never tried most nodes, and ruled out three replicas one after another.
  The client had moved by then, and its next home began again: 7.6 s with 72 nodes. Now one replica that is overdue has all of them checked at once.
- **Presuming.** A node that could not reach the voters took every untried node for lost. Its own side's partitions were then referred round
  and round: 13.8 s. Now it only checks them. A partition also stays wherever its leader last answered.
- **Brokers** were ruled out one for each probe, with longer and longer waits: 6.7 s with 210 nodes. Now five are checked at once.
  No scenario is large enough to need that.
- **Leaving calls out.** Commits resume in about two seconds without referrals, so we nearly did. But a reader that opens must ask every leader
  for its end. With 36 nodes, in 15 runs of 24, it had not finished when the cut healed.

## A second fault: a seal on the wrong side

Two runs in 60 with 24 nodes still had a range dead until the cut healed. We traced one. The cut was one-way, and had begun 250 ms before a reshard. The
parent's leader still reached the child, and its followers still heard it. So it proposed the seal, and they committed it under a new leader, who could not tell
the child to open. Now a parent's followers must answer once after the reshard begins. That happens while the children hold their elections, and
while writes still flow.

## Before and after

The longest waits, in simulated seconds. A third to a half of the nodes, drawn at random, are cut off for 17 s, both ways or one way. Clients reach
all. There are 16 partitions, and a split or a roll is asked for twice a second. "Before" is with referrals switched off. A read is timed from the receipt.

| nodes | runs, before and after | write, before | write: median run, worst | read | commit | a new reader reaches the end |
|---|---|---|---|---|---|---|
| 6 | 60, 60 | 9.9 | 1.3, 2.0 | 1.5 | 2.1 | 2.1 |
| 24 | 30, 60 | the whole cut | 1.4, 2.0 | 1.1 | 2.2 | 3.7 |
| 72, with brokers | 9, 30 | the whole cut | 1.5, 2.7 | 1.0 | 2.2 | 4.8 |
| 210 | 6, 12 | the whole cut | 1.8, 3.7 | 0.9 | 2.2 | 4.9 |

Then six real processes, on four shared cores, with the benchmark's proxies altered to part two nodes from the other four for 15 s. There were
50 clients and 4,000 to 9,000 records a second. One run each, none with an error, and the times are rough.

| the longest write | before | after |
|---|---|---|
| nothing from the four reaches the two | 9.9 s | 2.5 s |
| both ways | 10.1 s | 1.0 s |

It has not been run again on separate machines.

## What is left

A reshard needs its partitions to reach each other. Suppose that a cut falls in the few milliseconds between their getting ready and the child's opening, and
leaves their majorities on different sides. Then that range took no writes until it healed. The child cannot know of the seal, and the parent may not take it back.
That was fixed later: [a waiting producer forwards the signals](../a-cut-in-mid-seal.md).
