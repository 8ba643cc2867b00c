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

**What is left.** A `tl1_` token, and a client of the last release, cannot tell. A restored cluster has a new id and does not say whose place it took, so a
client takes any restored cluster that it meets as its entry node for its own. A client whose very first contact is a stranger stays with it.
