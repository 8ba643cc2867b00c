# A change of settings undid another

**Found by** a review. `stream configure --retention off` said done, retention came back, and records were deleted.

**Causes.**

1. The command line, Python, Kafka and Kinesis each read all the settings, changed some, and wrote all back. Of two at once, one was lost.
2. The first two read with `describe`, which a node answers from its own map when it finds no metadata group. A node that had been
   down gave old settings, and said that a newer stream did not exist.
3. Found while fixing those: the controller decides on a deletion by the map that it has applied. A change that ends retention could be
   in the log ahead of that deletion, and be answered before the records went.

**Fix.** All four use `Admin::amend_stream`. It reads from the metadata group, and sends what it read along with what it wants. The map
takes the change only if the settings are still those, and the client otherwise edits the new ones. A deletion likewise carries the
retention that it was decided by. A node's own map is no longer enough to say that there is no such stream, or to list credentials, and
`stream list` and `describe` warn when their answer may be old.

Sending only the changed fields was the other choice. But Kinesis's "increase" and the autoscaling flags depend on the present values.

**Tests.** `changes_of_different_settings_at_once_are_all_kept` and `a_node_that_is_behind_says_so_and_lends_no_settings_to_a_change`
on real processes, `of_two_changes_made_from_the_same_settings_only_one_is_taken` in the simulator, and
`a_deletion_that_follows_the_end_of_retention_in_the_log_does_nothing`.

**Cost.** 1 and 3 need cluster version 3. In a cluster that
began below version 3, a change first asks for the status, which takes up to 0.8 s, and so does `stream list` in any cluster.
Without the metadata group, `credential list` and a description of an unknown stream now wait for it.

## Below version 3

There the change was still blind, since a leader of release 0.2 can be told nothing but the new settings. To refuse it would leave no way to shorten a retention during a rolling upgrade.

**Fix.** That release gives all requests under one nonce the first one's answer. So [the client](../../crates/client/src/amend.rs) works out a nonce from the stream, the settings that it read, and a count, and claims that turn with settings that must be refused.
The refusal names the winner's own nonce, under which that makes its change. A loser uses that nonce up, so that the winner's change has been made or never will be. It then reads again, and edits the new settings or takes the next turn.

**The first fix** sent the change itself under the shared nonce, and read back. A tester showed that to have lost looks just like having won and been overtaken, so a short retention was set again over a later change, and deleted records.

**Tests.** `below_version_3_a_change_does_not_undo_one_that_came_after_its_read` and `below_version_3_a_change_is_not_made_again_over_a_later_one`.

**Cost.** One more call, and three more for each time that the stream has lately had the same settings. The words of that refusal must not change.

**Through Kinesis** the change was still blind, since a call keeps its own nonce, which is what stops an SDK's late retry. It now takes turns too, and claims them in that nonce's name.
It goes on to the next nonce only when a loser has used one up, so every try at one call comes to the same ones, and the change is made once: `below_version_3_a_change_under_its_callers_nonce_undoes_none_and_is_made_once`.
Beside a node of 0.2, two calls at once through the other nodes lost a change in 17 rounds of 25, and now in none.

## Clients of release 0.2

They still write everything back, and do not say what they read. From version 3 their entry node says it for them: it keeps a digest of the settings that it last
showed each connection, and the map refuses the change if they are no longer those. A client that has moved, or has read nothing, may make any change but one that has records or keys go sooner.

**Tests.** `an_old_client_does_not_undo_a_change_that_came_after_its_read` and `an_old_client_that_has_moved_to_another_node_does_not_bring_retention_back`.
The search now has two operators who change settings at once, and checks that nothing acknowledged is undone.

**Cost.** A new change and a new entry, and about 50 bytes for each connection. Such a client is told to try again, where a new one does so itself. A program on 0.2's Rust
library must read a stream's settings before it shortens its retention.

**What is left.** The request of a client that has moved is the same bytes as a deliberate replacement, which 0.2's library offers and which must go on working:
`known_issue_an_old_client_that_has_moved_can_undo_a_change_that_deletes_nothing`. Below version 3 any node may run 0.2 and lead the metadata group. It takes whatever
settings such a client sends: `known_issue_below_version_3_a_change_of_settings_can_undo_another`. `status` warns until the upgrade.

**A second reader** had release 0.2's own program shorten retention four times running, before and after the upgrade and after a restore. None was refused.
