# An old give-up let snapshots overrule the live nodes

**Found by** a tester of backups. a3dea9c8 does the same.

**How it showed.** The five voters of seven nodes were snapshotted, and later a dead node was given up. The snapshots were then booted without `--restored`, and the two live nodes a little later.
With no command those left their history, and the cluster was healthy without 220 to 290 saved records. Without the earlier give-up it halts, as it should.

**Cause.** Every node told the controller of each node that had ever been given up. The snapshots' map had had no branch for that one, so their leader made one, which counted as an operator's choice.

**Fix.** A node tells the controller only of those for which its own map has had no branch. A controller of the same history has the others in its map.

**Test.** `snapshots_do_not_take_a_give_up_of_the_history_that_they_lack_for_their_own`.

**Cost.** None.
