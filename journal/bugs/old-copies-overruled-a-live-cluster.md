# Old copies overruled a live cluster, or stopped it

**Found by** a tester, within minutes of [the map's history](going-on-after-a-loss-used-ids-again.md), which caused all of these.

| it showed as | cause | fix | test, in `scenarios/histories.rs` |
|---|---|---|---|
| Backups of three drained nodes were started, and the healthy cluster took their map | A branch that nobody had asked for superseded any history. And a leader, or a node that had just started, counted as having no controller | Only a branch that an operator agreed to supersedes. A node ignores copies that have branched from its past. A leader never leaves its map, and others listen first | `old_copies_of_drained_nodes_…` |
| Copies of the voters went on unasked, though running nodes knew of later changes | Nothing looked at those | The copies wait a second, and the controller then halts as at a fork | `copies_wait_for_an_operator_…` |
| Two old copies beside a sound node never elected anybody | They counted as copies though `--run-dir` had shown just what they lacked, and nothing then asked for the jump | Such a loss goes by the older rule alone | `two_old_copies_catch_up_…` |
| A partition that a late node had as a sealed file stuck for good | The node kept the file, and hosted no replica | It sets the file aside, and has the partition's seal forced before it takes part | `a_late_node_keeps_a_file_…` |
| One that late nodes had released or deleted went on at its old offsets | Their new, empty logs counted as sound | The same, for any partition that had ended in the map that is left | `a_partition_that_only_the_lost_history_had_ended_…` |

**Cost.** A move of most folders at once takes a second longer, and a late node takes up to 6 s to leave its history.

Setting such a file aside lost records. It is [now a survivor](a-backup-lost-what-later-nodes-had-ended.md).
