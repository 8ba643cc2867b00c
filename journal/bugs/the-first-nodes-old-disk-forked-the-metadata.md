# The first node's old disk forked the metadata group

**Found by** a review of bfbccf96, in a cluster whose `init` had named one node, and which had grown to three voters.

**How it showed.** The first node booted from a snapshot of its time alone. It led the metadata group and the shards beside their real leaders,
took the other two on as newcomers, and both exited with `has forked`. If it had lost its write-ahead log instead, it never voted again.

**Cause.** Its logs named it as the only voter, so its inquiry had heard everybody at once. A peer's watermark only began the same inquiry again.
And one that had concluded asked no stranger, so it never learnt of the real voters.

**Fix.**
- A sole voter that is in doubt waits a second. It asks whoever calls it, and whoever the map names, for as long as it knows of no other voter.
- An answer with other members, or from a leader, begins the inquiry anew among those. It does not campaign until its own log has them.
- A disk that a watermark or the map has exposed counts as cut short in such a group. It waits for the real voters, or for `node give-up`.

A partition's members never change, so it is left as it was.

**Tests.** The three scenarios of `first_node.rs`, and two mutants.

**Cost.** A node that is the only voter takes a second longer to start after its machine has booted. If a copy of its folder has run beside it, and met a peer, it waits for an operator.

**What is left.** If nobody reaches it within that second, it goes on alone, as a cluster of one node must. Once exposed it leads no more, and stops with `has forked` itself.

## If the others start late

A tester showed that the harm is not kept to that node. Before the map had a history, the sound nodes took its map once that had got further than theirs, and deleted their only sealed files as gone.
Since then they have kept those in four runs of four. Version 2 has no such history, and was not tried.

**Fix.** A sole voter that is in doubt now [hears each of its seeds, and each node of its map](../../crates/node/src/recovery/roll_call.rs), however long that takes. None of its groups goes on meanwhile, not even a partition of one replica.
It does without a node that has been drained or given up. The tests are `the_first_node_waits_for_its_seeds_…` and those of `a_sole_voter_…`.

A tester at once found it waiting in vain: for a seed that was itself under another name, since two dials of one name ended each other; for the address that a node had moved from; and at an upgrade, for a node that had been removed.
So a seed now counts only until the map has had a node there, which a note remembers. The seeds of an earlier build's folder all count as known, so such a disk is not guarded.
Nor is one that had seen its seeds leave, if the cluster grew again. It is the disk of a cluster that has shrunk, and must not wait.

**Cost.** After a boot of its machine, a cluster of one node waits for seeds that were never started, and a cluster of two for its second node. `status` says for which.

**No fix** is possible if it has no other seed. Its disk, its settings and its inputs are then those of a cluster that never grew: `known_issue_a_first_node_without_other_seeds_goes_on_alone_from_an_old_disk`.

[Seeds under other names, and those of an upgrade](a-sole-voter-misjudged-its-seeds.md), came later.
