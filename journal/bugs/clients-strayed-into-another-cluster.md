# Nothing told one cluster from another

**Found by** a review. Another cluster's node took a dead node's address. It saved our producers' records in a stream of its own, and
served its records to our readers. A cluster that was made anew at the same addresses did the same. And a checkpoint from one cluster
skipped records in another, in silence.

**Cause.** Streams and partitions are numbered from 1 in every cluster, and neither a connection nor a token said whose they were.

**Fix.** Every connection begins with `Identify`, which all builds answer. A client keeps the first cluster that it hears of. It sends no call or
record on a connection, and uses no page from it, until the node has named that one. A token now begins `tl2_`, and carries the time at which its stream
was made. A restore keeps that, and it works for streams that exist already.

**Tests.** `a_node_of_another_cluster_is_sent_no_record_and_no_question`, `a_holder_whose_address_another_cluster_has_taken_is_not_read` and
`a_checkpoint_of_another_clusters_stream_of_the_same_id_is_an_error`.

**Cost.** About 200 bytes a connection, and one more round trip for a call when a client moves. A token is 8 characters longer, and older clients refuse it as damaged.
A client that outlives its cluster waits, and says why, until it is started again.

**What failed.** Holding subscriptions back until the node had answered cost a round trip at each reshard, which a test noticed. Their pages are held instead.

**What is left.** A `tl1_` token, and a client of the last release, cannot tell. An old token has nothing in it to tell by, and must stay valid:
`known_issue_an_undated_checkpoint_of_another_cluster_is_accepted`. A producer, reader or administrator whose very first contact is a stranger stays with it, even if
others of the same `Client` are at home. One that has looked up no stream takes any restored cluster for its own, and none can tell a restored copy of its own cluster.

**A second reader** found that any cluster that had ever been restored was taken for the client's own, and saved its records. A client now remembers up to eight
streams that it has looked up, and a restored cluster must show one of them, with the same id and time of birth: `a_cluster_that_was_restored_from_another_is_sent_no_record`.
That costs a round trip after a restore. A client whose streams were all made too late to be restored must be started again.
