# A frozen node held librdkafka's small transactions for a minute

**Found by** an independent test of clients. Release 0.3.0 has it too.

**How it showed.** One node was paused, and producers then committed one record at a time. All eight waited 60 s, and their commits failed.

**Cause.** A client is told of a frozen node by the refusal of a batch at another. These had their only batch at the frozen one.

**Fix.** librdkafka asks who leads whenever a connection closes. So for 4 s after a node is lost, and if its machine does not refuse a dial, the others hang up on librdkafka's transactional connections that have been idle for half a second.
They do so too on its new connections that it does not use. Of twelve producers none had got on before. In three runs six, seven and eight now did, within 1.5 s.

**Cost.** A few dials and questions from each such client when a node freezes or is cut off.

**Test.** `test_an_idle_transactional_connection_is_hung_up_on_when_another_node_freezes`.

## What is left

We traced three of those that were still held, and the frozen node was the coordinator of each. They did ask who leads, and moved their slots. But the coordinator has a connection of its own, and librdkafka looks for another only when that one fails.
`test_librdkafka_leaves_a_frozen_coordinator_of_its_transactions` is expected to fail. A client can also put each of its questions to the frozen node.
