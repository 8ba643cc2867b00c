# The node as parts that own their state

## The problem

The node had grown by one heuristic for each stall. `Node` had 25 fields and was implemented in 28 of 55 files, so any file could
touch anything. Twelve mechanisms decided whether something was slow, and eight decided when to send. Behaviour changed at 16 and
200 nodes, and the shell chose the beat and the read budget where the simulator could not run them. Routing and batching both had
to be replaced for large clusters, and neither had an edge to cut along.

## The target

- `Node` orders a turn and dispatches, in three files.
- Five parts own their state and change no other's: transport, health, routing, batching and admission. Each has its own tests.
- Routing has a `Topology` and batching a `Schedule`, so that two designs can be run side by side.
- What the node hosts is lent one `Context`, and asks things of other hosts through a queue of effects.
- The shell asks the core when to wake, whether to read clients and how much. The simulator asks the same.

## Options

- **Every host returns its messages, as `Replica` returns effects.** But `Group` already writes to a lent `Peers`, and a queue would
  copy every Raft message once more. So hosts post to peers directly, and use effects only to reach each other. Not built.
- **One struct for transport and detector**, as before. It saves a table lookup for each message. But the rules for silence were then
  tested only through sockets, and dialling read the detector's fields. They are now apart, and `peers.rs` joins them.
- **Move the code first, and change behaviour later.** The beat, rounds and the shell's holding of answers had no common shape to move
  into. So batching and routing were replaced in the same step, with the scenarios as the check.

## What was merged

| was | is |
|---|---|
| pulse, delay, link health and upkeep, the map's lists of slow and silent nodes | one `Detector`, with one status: up, slow, suspect or down |
| the shell's read budget, the overload flag, lateness | one `Load`, with one flag. Acks, referrals, reports and the gauge used to differ on whether lateness counted |
| beat, offbeat, lull, rounds, `--pace`, the shell's held answers and put-off jobs, `Network::hurry` | one `Batcher`, with one interval |
| brokers beyond 200 nodes, and a neighbour as the way round a cut | a relay, in both cases |

## What the scenarios found

Four of 218 failed at first, apart from one that was about the old beat itself. Each had been passing by luck.

- An entry node that reached no replica asked a neighbour, and the answer came back by two random detours. A neighbour is now a relay,
  so the answer comes back the way that the request went. A node that has no neighbour tries any node.
- The map said that a node was silent, but a quiet link to it counted as an answer. Such a link is now checked at once.
- One needed a node to be quarantined that might hold no partition. It failed on the old code too, on its fourth seed.
- The fourth had 18 entry nodes with one slow producer each. None was busy enough to batch, so their leader got a trickle. The
  interval now follows the size of the cluster, which all nodes know.

## What could not be done

**The node did not get smaller.** Without tests, the node and the shell had 9,037 lines before this change and 9,832 after it. Mechanisms went, and the
edges between parts cost more than that: a method for what used to be a field, and two more arguments for each host. `dispatch.rs` is long, because the
way of a request touches every part.

The detector's measurements are still three: silence, delay and the disk. They answer different questions, and only the status that they lead to is one.
