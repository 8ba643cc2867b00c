# Raft: the `raft` crate, with no ticks

## The problem

A node holds up to thousands of Raft groups, most of them idle at night, and makes and drops several a second
during a ramp. The same code has to run in a deterministic simulator. We did not want to write Raft.

## The options

Earlier measurements, three replicas on one thread:

| | `raft` 0.7.0 | `openraft` 0.10.2, untuned |
|---|---|---|
| entries/s at 256 groups, 1 / 16 in flight | 275,000 / 435,000 | 4,000 / 50,000 |
| memory a replica | 4 KB | 64 KB |
| create a group and elect | 20 µs | 300 µs |
| does no I/O | yes | no |

The last row alone decides it: `openraft` owns its tasks and timers, and could not run under our simulator.

## What the wrapper does about the library's traps

| trap | answer |
|---|---|
| `batch_append` commits entries that only the leader holds | off; we batch records into entries ourselves |
| a follower whose log went back panics at a heartbeat | the commit index is dropped from such a heartbeat |
| a leader never lowers a match index | when a peer restarts, its `Progress` is replaced |
| a leader that removes itself hangs | it hands over first, and its successor removes it |
| the election timeout is random and unseeded | we never call `tick` |
| protobuf 2.28 has an advisory | our own message types; its parser sees no foreign bytes |
| a failed read of committed entries is fatal | the committed part is replayed around the library |

The last we found by reading its source. One damaged chunk would have stopped every group in the process.

## No ticks

The usual way is to tick every group and let leaders send heartbeats, with some scheme to put idle groups to
sleep. We went further and never tick. Liveness is judged once per pair of nodes. A follower stands for election
when its leader's *node* goes out of reach, and a leader speaks only while a follower lacks something.

This was reasoned, not measured against ticking: 4,096 groups at ten heartbeats a second is 160,000 messages a
second for nothing, and a reset connection can start an election at once instead of after a timeout.

The price is that a follower could trust for ever a live node that no longer leads. So anything that only a
leaderless replica says (a *trial vote*, which is Raft's pre-vote, or the questions that it asks after a start) counts as
its resignation.

`check_quorum` needs ticks too, so its two jobs are done in `election.rs`: a leader that cannot reach a majority
steps down, and a follower that can reach its leader ignores trial votes.

## Membership

Partitions never change members: they roll. The metadata group does, and so do the ledgers, which hold consumer groups'
state, one node at a time. The library applies a change when it is committed, which is safe only if no replica is two
changes behind, and that rests on commit indexes being durable. Ours are saved lazily, to keep them off the fsync. So each
change carries the index that its leader had applied, and a restarting replica takes that as committed.
