# A drain spoke for a node or a folder that it had not looked at

**Found by** two testers of bfbccf96, one in a random run and one by reading.

**Showed as** a lost partition of a stream with one replica. A drained node was started again with an empty folder, and `node drain` was given a second later. It said "safe to stop".
The new node then joined, took a partition, and was wiped. A drain also said so of a folder that had the only copy of records that were set aside.

**Cause.** A new node gets an address only once the old one has been silent for two seconds. Until then the status is of the old one. And a drain looked only at what the map gives a node.

**Fix.** A node is not called drained while another is asking for its address. `node drain` fails at its end if the status warns of records in that node's folder.
`drained` in the status itself still says only that the map gives the node nothing.

**Tests.** `an_address_is_not_drained_once_a_new_node_is_running_there`, and the end of `what_is_set_aside_is_replayed_though_its_keys_have_gone_on`.

**Cost.** A script that shrinks the cluster stops at a node that has such a file, until someone moves it away.

## Two ways past that

**Found by** a tester of the fix. A lost node returned after a forced seal, and its drain succeeded before it had set its records aside. So did the ninth of nine with such files, since a status lists eight warnings.

**Fix.** A draining node says when it has caught up with the map, set all aside and listed its folder. That comes in one message with its warnings. At version 3 a node that is up is not called drained before then, and its warnings are never cut.

**Tests.** `a_lost_node_that_returns_is_not_drained_before_it_warns_of_what_it_sets_aside`. The ninth node was tried only with the tester's script.

**Cost.** A drain can take a second more, and waits while the node has no room to set records aside. `Notices` has one more field. A node that is down is drained as before, with no word of its folder.
