# Leads and writers go by load

## The problem

Leads were evened out by count. A node that gets half of its processor time is full long before the others, and every pool has records for its partitions.
Their buffers fill with those, and the whole cluster then goes at that node's pace. [Twelve machines](twelve-machines.md#the-fifth-questions) fell to half their rate so.

Quarantine cures that when it fires, but it accuses nobody while a third of the nodes call themselves overloaded. The old relief of a full loop stopped at about equal counts.
Traces of the simulator showed five more things that kept work where it was.

| | now |
|---|---|
| A full loop's long turns passed for slow syncs, on which no lead moves | only the taker's syncs count |
| A new controller trusted no node for 3 s | relief needs only a fit one |
| A handover had half a second, though it waits for several turns of the giver | it also gets three round trips |
| A node shed no writer if it had under four, and one or two in 1.5 s otherwise | it sheds the last too, if the taker has as many, and three times as fast |
| Between two full loops writers went by count, and so to the weak one | not if that has far fewer leads |

## The rule

A loop that has been 95% busy for three reports [gives up one lead in each tick](../crates/control/src/controller/balance.rs), even below its share. The taker must be ten points idler, and not have been so busy for 3 s.
Counts are evened out only towards a loop that is the idler or under 60% busy, so the leads stay away until the node is well.

Two scenarios set its bounds. A node with a third more writers than the taker gives up nothing: without that, an overload of three equal nodes moved five leads to no gain.
And a node that was released from quarantine early takes leads one at a time, and only under 60%. It had looked idle, and got six in a second.

| the longest wait in seconds, by seed | before | the rule | the model |
|---|---|---|---|
| [one machine of twelve at half speed](../crates/sim/tests/scenarios/starved_machine.rs), with a load like that test's | over 5 in that test, and growing | 4.2, 1.3, 1.9, 3.3, 2.8, 1.8 | 2.7, 1.3, 2.6, 2.7 |
| [each zone frozen in turn](bugs/a-returning-node-was-kept-idle.md#repeated-outages) | 13.5, 11.6 | 10.2, 9.1, 9.7, 9.0, before the two bounds | 10.0, 10.8, 9.7, 9.5 |

The changes were not run apart. With the model, and writers shed as before, the first seed of the first row had 6.0 s.

## A model of each loop, which did not ship

The controller kept a line for each loop: its busy time over the weight of what it leads. A move was reckoned in at once, so several could be made together, and no new partition was led from a full loop.
It is a little quicker than the rule, and a hundred lines longer. It was not ready in time, and still moved leads in that overload of three nodes. The code is in `250d51de`.

| option | outcome |
|---|---|
| A speed for each node, from its work and its busy time | Not built. A loop is 42% busy at a seventh of its full rate, so the ratio says little |
| Busy time over the last 250 ms | Long turns passed for changes of load. Sixteen equal and nearly full nodes made 229 moves in 16 s, and a write waited 12.5 s, against 5.9 with no relief |
| That, and no loop is taken to be quicker than the median | 85 moves, and 9.2 s. A node's partner looks idle while it waits for that node |
| That, over 750 ms | 6 moves, and 6.8 s |
| Relief from 60 or 70%, if the node says that it is overloaded | No gain. On noisy hosts every node says so |
| Any idle node can take leads | Large records that stalled each replica in turn sent leads there and back. A node that has stalled for 400 ms then took none for 3 s |
| A node that is released from quarantine is like any other | It looked idle, got seven leads at once, and could not pass them on for 3 s. Leads then counted fourfold there until they are measured |

Each is one seed, and the moves are the elections beyond the 80 of the lost zone.

## A slow follower was a missing replica

[A busy cluster leaves a slow node its replicas](bugs/a-stolen-machine-halved-the-cluster.md). One that cannot even follow them falls behind without bound.
When a zone was lost 16 s later, commits needed that node, and half of all writes were still waiting after 46 s. No roll could end that, since a seal is a commit too.
Such a node's partitions now roll, one in each round of repair, until it keeps up with the rest.

**That is not enough.** On six nodes, with one at a sixth of its speed, its neighbour took the replicas and was 85% busy after 7 of 24, which stopped repair. Writes still waited for over 30 s on three seeds of three.
A roll in every tick, whatever the loops, gave 2.7 s on one seed and over 40 on two. We did not trace those, and did not keep it. It is a known issue.

## What is left

- Nodes that share one partition mostly share all, so a weak node's leads go to two others. Those then shed their writers, and no more.
- **A weaker node beside a lost zone still misses:** 5.3 to 6.3 s on four seeds. That scenario charges a leader's whole cost as it commits, so turns grow to a second, and two nodes that need each other's acks take turns at idling.
  Each then shows about 75% busy, and a handover takes over 2 s. The nearly full loops of `lost_zone.rs` fall behind in the same way, before any repair. We have not seen whether real loops do so.
- **Zones that fail in turn every 4 s still hold writes for 10 s.** Leads now even out, but pools stay on the two nodes that were last up. We did not trace why.
