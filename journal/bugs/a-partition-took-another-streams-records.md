# A partition took another stream's records, and served another stream's readers

**Found by** a review of bfbccf96. After `node give-up` had undone some rolls, partition ids were given out again. Running producers still had
them for other streams. Their records were called saved, and were in the wrong stream.

**Cause.** A leader never compared a batch's stream with its own, and a subscription named none.

**Fix.** This is the last defence, for when an id is used twice in spite of everything. A leader refuses a batch that names another stream.
A subscription's id, which its client chooses, now has a remainder of the stream's id in 16 bits that were always empty. A node whose map has the
partition in another stream sends the reader elsewhere. So there is no new frame, and clients and nodes of release 0.2 work with ours as before.

**Test.** `a_partition_refuses_a_write_and_a_read_that_name_another_stream`. Each half fails without its check.

**Cost.** Four bytes more in each page. Readers of release 0.2 name no stream, and are served as before.

## Builds that differ at version 3

Version 3 is unreleased, and its messages between nodes have changed since bfbccf96. A hello is the same in all versions, but one of its flags was
read only in the answer to a node's own id. This build sets it in every other hello. From version 3 on it links with no node that leaves it unset, and
says so in its log and in `status`. The earlier build only sees its connections closed. `a_node_of_an_earlier_build_is_refused_from_version_3_on` shows it.
