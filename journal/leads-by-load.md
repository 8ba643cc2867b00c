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

## The design

The controller keeps [a line for each loop](../crates/control/src/controller/efforts.rs): its busy time over the weight of what it leads. A move is reckoned in at once, since reports show it only a second later.

- A loop that is 85% busy gives leads to another replica, for as long as that narrows a difference of ten points or more.
- Counts are evened out only towards a loop that stays the less busy, or under 60%. So the leads do not come back until the node is well.
- A new partition is not led from a full loop.

| option | outcome |
|---|---|
| A speed for each node, from its work and its busy time | Not built. A loop is 42% busy at a seventh of its full rate, so the ratio says little |
| Busy time over the last 250 ms | Long turns passed for changes of load. Sixteen equal and nearly full nodes made 229 moves in 16 s, and a write waited 12.5 s, against 5.9 with no relief |
| That, and no loop is taken to be quicker than the median | 85 moves, and 9.2 s. A node's partner looks idle while it waits for that node |
| **That, over 750 ms** | 6 moves, and 6.8 s |
| Relief from 60 or 70%, if the node says that it is overloaded | No gain. On noisy hosts every node says so |
| Any idle node can take leads | Large records that stalled each replica in turn sent leads there and back. A node that has stalled for 400 ms now takes none for 3 s |
| A node that is released from quarantine is like any other | It looked idle, got seven leads at once, and could not pass them on for 3 s. Leads now count fourfold there until they are measured |

Each is one seed, and the moves are the elections beyond the 80 of the lost zone.

## A slow follower was a missing replica

[A busy cluster leaves a slow node its replicas](bugs/a-stolen-machine-halved-the-cluster.md). One that cannot even follow them falls behind without bound.
When a zone was lost 16 s later, commits needed that node, and half of all writes were still waiting after 46 s. No roll could end that, since a seal is a commit too.
Such a node's partitions now roll, one in each round of repair, until it keeps up with the rest.

## What is left

- Nodes that share one partition mostly share all, so a weak node's leads go to two others. Those then shed their writers, and no more.
