# A drain ended on an old report of a group's voters

**Showed as** a coordinator shard that never had a leader again, in one random run. The cluster was growing from one node. A newcomer was given the shard's second vote, and was drained a moment later.
`status` called it drained, and its machine was destroyed while it still had that vote.

**Cause.** The map no longer named the node, and the leader's last report of its voters was from before it had named it. That report counts for two seconds, and
[none is made during a change](a-drain-ended-before-its-vote-had-gone.md). Removing and forgetting a node asked the same question.

**Fix.** A node is idle only by reports whose sender had seen the map's last choice of voters. And a leader does not report its voters while it has proposed others.

**Test.** `a_node_is_drained_just_after_it_was_given_a_vote`, which fails without the first half. The second is reasoned.

**Cost.** A drain may end one report later.
