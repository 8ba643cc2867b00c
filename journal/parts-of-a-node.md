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

Nor did the two together get smaller later. These are lines without tests, with comments:

| | `f1b8aec` | before Kafka's API and upgrades (`7ba9255`) | with them |
|---|---|---|---|
| node | 5,637 | 8,128 | 8,640 |
| shell | 2,832 | 3,221 | 3,490 |
| client | 7,186 | 8,387 | 10,790 |

Most of the client's growth is new work: topics (2,200 lines), lifelines and manual commits, and the exact answers of `flush`. Its producer did shrink, from 2,162 lines to 1,979. The node's is partly new work too, such as the object
store and cloned folders, but its parts are also simply larger than what they replaced: links and routing had 1,750 lines, and transport, health, peers and routing have 2,350.
We looked for what could go. No function is unused, but for one of the library's public calls. All but a few rare branches run in 1,500 random seeds, and those few have a scenario or have run in a longer search.
Each rule against a stall that once had a switch has [a mutant](mutants.md) that its scenario kills. So less code now means fewer cures, or another design.

The detector's measurements are still three: silence, delay and the disk. They answer different questions, and only the status that they lead to is one.
