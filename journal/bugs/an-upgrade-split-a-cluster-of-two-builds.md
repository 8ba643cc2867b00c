# An upgrade split a cluster of two builds

**Found by** a tester. A cluster at version 2 ran bfbccf96 on two nodes and a later build on two. `upgrade --to 3` was accepted, the two builds then refused each other, and the metadata group had no leader.

**Cause.** Both builds say that they speak version 3. Only their handshake knows the difference, and the leader that checks an upgrade may be of the earlier one.

**Fix.** The client first asks each node for its build, and refuses if they differ. It asks with `Identify` under an id of its own, which an earlier build answers as usual.
`init` does the same, since a tester had an earlier build among the first nodes of a restore, where it could not read the map.

**Test.** `an_upgrade_is_refused_beside_a_node_of_an_earlier_build`.

**Cost.** A connection to each node, once. A node that the command cannot reach in 3 s is not checked, and an earlier build's command checks none.

**Since then** this check and its test have gone, because nodes [no longer run beside earlier builds](../migration.md). They are in `cec5bfce`.
