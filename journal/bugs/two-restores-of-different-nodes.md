# Two restores that named different nodes both failed

Two commands at once named different sets of the same nodes, and the first was paused just after its claim. Both failed, and each retry said that the cluster had no leader.

## The cause

A cluster's id comes from its first voters, so the two commands make different clusters, A and B. Each takes the store, and then the nodes. **The store goes to the last claim, and a node to the first bootstrap.**
So A can get the nodes and B the store. A's first map is in its claim, which is no longer the newest, so it never has a map or names a leader. A retry found A on the nodes, only tried the store, and waited for that leader.

We found this by reading, and then staged each order with real processes. The run that first showed it left no trace, so we do not know which of the first two it was.

| order | before | now |
|---|---|---|
| A claims, B replays, A bootstraps, B claims | A node of A claimed the store for B, which it could never join. That closed A, even if its command had succeeded | A node that is in one cluster refuses to try or claim the store for a restore that names it for another. A goes on |
| A claims, B claims, A bootstraps | "No leader", with advice about the network | Both still fail. A and every retry say that a later restore has taken the store, and to run one restore onto empty folders |
| A claims, B claims, neither bootstraps, A is repeated | A was among its own forebears, found its own fence, and closed | A cluster passes over a fence that it has raised itself |

The third was met without staging too: a command that was paused during its claim, while another restore ran, went on to make a cluster that was closed by itself.

The tests are in `crates/tidelog/tests/process/two_restores.rs`. None has the first command's own error in the second order, which comes after its wait for a leader. That was seen by hand, by pausing one of its nodes from its claim until another restore had ended.

## Why the second order still fails

| option | why not |
|---|---|
| A's retry claims the store back | B may be running on other nodes, and would be closed. And another node of A may have begun with the first claim's map |
| Bootstrap first, and then claim | A restore that is refused, as for a gap, would leave the nodes used |
| A node promises itself to the last restore that has asked | The node that claims may be in only one set, and others join through their seeds |

No order takes a record from the store. If B's claim is under way while A starts, A can save records for a moment before it closes, like any cluster that a restore replaces. So the error asks for new folders, and not for the old ones to be emptied.
