# A client left each node just before it answered

**Found by** CI, where `records_flow_while_the_metadata_group_is_down` and `a_node_that_is_behind_says_so_and_lends_no_settings_to_a_change` each failed now and then. A review of bfbccf96 traced it.

**How it showed.** Without a majority of the metadata group, one `status`, `stream describe` or `ListShards` in fifty never got an answer. With syncs of 1.5 s no reader learnt where a partition ends,
and between nodes that are 300 ms apart some `safe-to-stop` commands went unanswered.

**Cause.** A client leaves a node that has owed an answer for 0.8 to 1.2 s, a figure that it draws for life. The work begins again at the next node, and the wait never grew.
A node looks for the controller for 1 s before it answers from its own map, so a client with a low draw had always just left.

**Fix.** [A call](../../crates/client/src/machine/endpoints/calls.rs) that a node has said nothing of gives the next one longer: about 2, 3, 5, 9 and 17 s, and then 31. A node that refuses it gets the usual time.

**Test.** `an_answer_comes_however_long_it_takes_each_node`, with answers that take up to 8 s.

**Cost.** After several silent nodes in a row, one that answers pings and says nothing of the call is left later. Writes have their own wait, which is unchanged. Clients of earlier builds keep the bug.
