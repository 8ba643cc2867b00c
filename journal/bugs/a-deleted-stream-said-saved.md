# A deleted stream said "saved" after its name was used again

**Found by** a review. Two of a partition's replicas were cut off while their stream was deleted and made again. Producers that started afterwards asked those
nodes for the name, and 8 of 20 records were saved in the old stream, and lost with it.

**Cause.** Partitions take writes without the metadata group, and `create` did not ask whether the old ones had stopped.

**Fix.** From cluster version 3, the map keeps a deleted stream's name, with the replicas of its open partitions, until those that have not reported
hearing of it are a majority of none. `create` waits for nodes that are up, and is otherwise refused with the node's address. Sending a cut-off node's
look-ups to the controller instead would have kept new clients from starting while the metadata group is down.

**Test.** `a_name_is_not_used_again_while_the_deleted_stream_can_save_records`.

**Cost.** `create` takes up to half a second longer just after `delete`. With most of an old partition's replicas down, it needs them started or removed.

The review's script now stops where it makes the stream again, since that is refused. The scenario demands the refusal, and a saved record once the cut has healed.

**A second reader** killed two replicas just after the name was used again, and started them cut off. They saved nothing:
`replicas_that_restart_just_after_hearing_of_a_deletion_save_nothing_for_it`.
An older scenario had been held at version 2, since it uses the name again. `a_producer_hears_that_its_stream_is_deleted_while_the_name_is_kept` plays it at version 3.

Nodes that were cut off for an hour were forgotten, which freed the name while they could still save. They now stay in the map until they hear, or are removed:
`replicas_that_have_not_heard_of_a_deletion_are_not_forgotten_until_they_are_removed`.

## New readers

A node that was cut off could still give a new reader the deleted stream's records, from its own copy or from the store.

**Fix.** A reader or member that starts from a name now waits for one open partition to say where it ends, which takes a majority, or else for the metadata group. The rule above makes
either a proof. If the name means a later stream, it reads that one. A start from a time, and a Kinesis iterator on a closed shard, ask the same. A checkpoint names its stream, and needs no proof.

**Other ways.** `create` could have waited for every node, but then one dead node would keep a name from being used again. Asking only the metadata group would have stopped new readers whenever that is down.

**Tests.** `a_node_that_is_cut_off_does_not_give_a_new_reader_a_deleted_stream` and `a_new_reader_needs_only_the_metadata_group_or_one_open_partition`.
For Kinesis and a start by time, on real nodes: `test_a_node_that_is_alone_starts_no_reader_in_a_deleted_stream_whose_name_is_in_use`.

**Cost.** One round of a partition's group when a reader opens. While neither the metadata group nor any open partition of the stream has a majority, a reader can start only from a checkpoint:
a lone survivor cannot tell that from being cut off. Of a stream with over 64 partitions, only 64 are asked.

**A second reader** saw the mutant fail, and read the rest. Reads still go on without the metadata group, and a stream that is deleted while a reader asks is an error, not a wait.
On real processes, a lone survivor kept a start from a time and a Kinesis iterator on a closed shard waiting, where it used to serve them. No test in CI shows those two.
