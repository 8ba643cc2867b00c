# A round of compaction gave its files back to drained nodes

**Found by** independent tests of compaction and of restores. Nodes were drained during a long round, and were called safe to stop. The commit then made them the only holders, and the new holders deleted their files.
A change from one replica to three was undone in the same way.

**Cause.** A round's holders are fixed when it is planned, and `Map::stands` did not compare them with the present ones.

## The fix

A round stands only while each target has the holders that it was planned with, none of those is draining or replaced, and no member would be left with fewer copies than it has and should have. From version 5 the map checks that as it applies the commit.

At version 4 only the controller checked it. A commit that it has proposed is ahead in the log of any move that could follow. One gap was left: a released partition's next holders may hold nothing else, so such a node was drained at once, with the commit still on its way.
So no node was called drained while a round named it. That went when [clusters stopped serving at version 4](../one-version.md).

| option | why not |
|---|---|
| have a drain wait for the round | A round can take minutes, and its commit would still undo the moves |
| commit to the present holders | They do not have the draft |

**Tests:** `a_round_gives_nothing_back_to_a_node_that_is_drained_meanwhile`, `a_round_takes_no_copies_that_were_added_meanwhile`, `a_commit_does_nothing_if_its_holders_have_changed_on_its_way`.

An independent test of this fix found that it could stop compaction. An archived partition gets no more copies when the replicas are raised, and the plan still had it absorb later ones that had more, so no round stood.
The plan now begins a new file there. **Test:** `a_partition_absorbs_none_that_has_more_copies_and_compaction_goes_on`.

The random search found one more order at version 4, with `--exactly-once` and seed 11201670. A drain was in the log and not yet applied, so the commit was proposed behind it. The node had not been called drained, so nothing was at risk, but it was given a file to move again.
That is open. An attempt held the commit back while the agenda had a holder's drain. It failed the test, which holds the log for 3 s: the agenda forgets a proposal after 2 s. **Test:** `known_issue_a_commit_follows_a_drain_of_its_holder_into_the_log_at_version_4`.

**Cost.** Any move of one of its files makes a round start again.
