# A drain spoke for a node or a folder that it had not looked at

**Found by** two testers of bfbccf96, one in a random run and one by reading.

**Showed as** a lost partition of a stream with one replica. A drained node was started again with an empty folder, and `node drain` was given a second later. It said "safe to stop".
The new node then joined, took a partition, and was wiped. A drain also said so of a folder that had the only copy of records that were set aside.

**Cause.** A new node gets an address only once the old one has been silent for two seconds. Until then the status is of the old one. And a drain looked only at what the map gives a node.

**Fix.** A node is not called drained while another is asking for its address. `node drain` fails at its end if the status warns of records in that node's folder.
`drained` in the status itself still says only that the map gives the node nothing.

**Tests.** `an_address_is_not_drained_once_a_new_node_is_running_there`, and the end of `what_is_set_aside_is_replayed_though_its_keys_have_gone_on`.

**Cost.** A script that shrinks the cluster stops at a node that has such a file, until someone moves it away.
