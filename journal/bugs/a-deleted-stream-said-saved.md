# A deleted stream said "saved" after its name was used again

**Found by** a review. Two of a partition's replicas were cut off while their stream was deleted and made again. Producers that started afterwards asked those
nodes for the name, and 8 of 20 records were saved in the old stream, and lost with it.

**Cause.** Partitions take writes without the metadata group, and `create` did not ask whether the old ones had stopped.

**Fix.** From cluster version 3, the map keeps a deleted stream's name, with the replicas of its open partitions, until those that have not reported
hearing of it are a majority of none. `create` waits for nodes that are up, and is otherwise refused with the node's address. Sending a cut-off node's
look-ups to the controller instead would have kept new clients from starting while the metadata group is down.

**Test.** `a_name_is_not_used_again_while_the_deleted_stream_can_save_records`.

**Cost.** `create` takes up to half a second longer just after `delete`. With most of an old partition's replicas down, it needs them started or removed.

**What is left.** A node that is cut off can still give a new *reader* the deleted stream's records.

The review's script now stops where it makes the stream again, since that is refused. The scenario demands the refusal, and a saved record once the cut has healed.

**A second reader** killed two replicas just after the name was used again, and started them cut off. They saved nothing:
`replicas_that_restart_just_after_hearing_of_a_deletion_save_nothing_for_it`. The review's script also counts readers that are given the old stream, which the scenario above does not.
That part is open: `known_issue_a_node_that_is_cut_off_gives_a_new_reader_a_deleted_stream`. To close it, `create` would have to wait for every replica, or readers for the metadata group.
An older scenario had been held at version 2, since it uses the name again. `a_producer_hears_that_its_stream_is_deleted_while_the_name_is_kept` plays it at version 3.

Nodes that were cut off for an hour were forgotten, which freed the name while they could still save. They now stay in the map until they hear, or are removed:
`replicas_that_have_not_heard_of_a_deletion_are_not_forgotten_until_they_are_removed`.
