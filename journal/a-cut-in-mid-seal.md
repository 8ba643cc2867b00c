# A cut in mid-seal: clients forward the signals

## The problem

P4 says that writes resume within 5 s wherever there are majorities. [One case was known to break it.](bugs/leaders-on-both-sides-of-a-cut.md#what-is-left)
A parent commits its seal, and the network is cut in two before the child hears, with the child's majority on the other side. The child
cannot know of the seal, and the parent may not take it back, since for all that it knows the child has opened. A frozen parent of a merge
is in the same position.

## Options

No order of commits avoids this. Whichever log holds the decision, the other partition must have stopped first, and cannot go on until it
hears. So either the two always share a majority, or something has to cross the cut.

- **Give a child its parent's nodes.** It must be all three: `{a, b, c}` and `{a, b, d}` have the majorities `{a, c}` and `{b, d}`. Load would
  then move by changes of Raft membership, and a merge would first have to bring its parents together. That gives up fixed replicas, which
  keep the rest of the protocol simple. Not built.
- **Let the producer say that the parent is sealed.** It has been told so. But the child also needs its first offset and the last rows of the
  key table, and a client must not be able to invent those. Not built.
- **Have a client forward the nodes' own signal, encrypted.** Chosen. A client that cannot reach both sides could not write there anyway.
  Signals may already be lost, late or repeated, so the protocol does not change.

It is all in [`signals.rs`](../crates/node/src/signals.rs), and adds no timer: probes and signals are already repeated.

## What failed on the way

- **Any client will do**, we thought, and gave the signal to a random client of a random node. With one producer among 24 nodes it was found
  after 3.9 s. Now the replica that is stuck uses the producer whose probe it has just been sent, and the far side answers through the same one.
- **Signals alone were not enough.** If the coordinator's side also has the child and the controller, the merge is published and the coordinator
  ends. Nobody is left to answer the frozen parent. Answering from the map would have been a new way to decide a reshard, so the far node
  forwards the map's changes instead, and the old code does the rest.

## Where it stands

The two scenarios named `a_cut_falls_between_...` have five variants: 9 and 24 nodes, one way and both, a sealed parent and a frozen one. Each passes on 100 seeds, with the cut never healed.

On seven real nodes with TLS, a cut was made three times as a split sealed, and held for 9 s. The longest write took 9.0 s before, and 1.1 s after.

Only a producer starts this. A reader alone waits at the parent's end, but then there is nothing new to read. A client that is pinned to one node forwards nothing.
