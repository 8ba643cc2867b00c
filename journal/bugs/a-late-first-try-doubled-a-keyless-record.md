# A late first try doubled a KafkaJS record without a key

**Found by** a tester of 48ea67ec. A node was frozen for 3 s with a request unread, and its connection was reset. The retry was stored in another slot, and when the node went on it stored the first try too.

**Cause.** Only a new connection asks the slots about earlier tries, and the first was not there yet. The old connection asked nothing, and its slot found the next number.

**Fix.** A node stores nothing of such a request if its client has hung up by the time that it is read.

**Test.** `test_a_request_without_keys_is_not_stored_once_its_client_has_gone`.

**Cost.** One more look at the socket for each request of a client that may be KafkaJS.

## What is left

A first try that had been read before the freeze, and had not reached its leader, or whose client's hang-up does not reach the node. A new connection asks the slots only once. So it is enough that another task's send has it ask before the first try has landed: a tester reports that with slow syncs and one closed connection. No fix for that was tried.
To stop those, a new connection would have to fence every slot of the topic, in the log.
That would give each such producer a row in each slot, and was not built. `test_a_kafkajs_record_without_a_key_is_stored_once_if_its_first_try_comes_last` is expected to fail.
