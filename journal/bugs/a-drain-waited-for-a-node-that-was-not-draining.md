# `node drain` waited for ever for a node that was no longer draining

**Found by** a tester of the operator's tools, from a lead of a review. The node was undrained, or came back with an empty folder, and the command polled for ever.

**Cause.** It found the node by its address, and looked only at whether it was drained. **Fix.** It fails, and says why, once the controller shows the node as not draining.

**Test.** `a_drain_fails_once_its_node_is_no_longer_draining`.
