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

**Cost.** About 200 bytes a connection, and one more round trip for a call when a client moves. A token is 8 characters longer, and older clients refused it as damaged, [until its form changed](a-rollback-called-checkpoints-damaged.md).
A client that outlives its cluster waits, and says why, until it is started again.

**What failed.** Holding subscriptions back until the node had answered cost a round trip at each reshard, which a test noticed. Their pages are held instead.

**A second reader** found that any cluster that had ever been restored was taken for the client's own, and saved its records. A client now remembers up to eight
streams that it has looked up, and a restored cluster must show one of them, with the same id and time of birth: `a_cluster_that_was_restored_from_another_is_sent_no_record`.
That costs a round trip after a restore. A client whose streams were all made too late to be restored must be started again.

## Old clients and old tokens

A `tl1_` token, and a batch of a 0.2 client, carry only the stream's id. So from cluster version 3 a new stream's id ends in 24 bits of its cluster's id. Such a token is then an error in
any other cluster, and so is any older token in such a stream. A node drops a batch whose stream its cluster cannot have made, and the producer moves on as from a dead node.

Refusing `tl1_` tokens for new streams was the other choice. But 0.2's clients go on printing them, and they must stay valid.

**Tests.** `an_undated_checkpoint_is_valid_only_in_its_own_cluster` and `a_batch_for_another_clusters_stream_is_not_stored`. The fuzzer of frames now asks for its stream's id, which it took to be 1.

**Cost.** Three more bytes in each batch and token, and four from a cluster's sixteenth stream on.

**What has no fix.**

- Two streams from before version 3 can have one id, and a `tl1_` token of one is then byte for byte a token that the other could have given. To refuse it is to refuse valid checkpoints:
  `known_issue_an_undated_checkpoint_of_another_cluster_is_accepted`.
  That was tried, with the refusal only for streams from before version 3. Three nodes of release 0.2 were upgraded one at a time, with no fault, and the checkpoint that they had given was refused.
  The upgrade promises that it goes on. To have its owner vouch for it breaks that too, and the wrong one would be vouched for as readily.
- A client is given only addresses. At its first contact, a stranger there says just what its own cluster would: `known_issue_a_producer_whose_first_contact_is_a_stranger_stays_with_it`.
  Comparing all the addresses would end the promise that one live address is enough. Credentials are the way to name a cluster, and tell at once. Nor can a client tell a restored copy of its own cluster.
- A 0.2 reader's subscription names only a partition, so a stranger at a holder's address can still serve it:
  `known_issue_an_old_reader_is_served_by_a_stranger_at_a_holders_address`. And a restored cluster drops no batch, since it has had other clusters' streams. Upgrade the client.

**A second reader** ran release 0.2's own program against real nodes through a rolling upgrade, the switch to version 3 and a restore, on streams made at each stage. It produced, read from its
checkpoints, read in a group and split partitions, and a producer that was open across the switch went on. The JSON of `stream list`, `describe` and `group list` has no stream's id.
