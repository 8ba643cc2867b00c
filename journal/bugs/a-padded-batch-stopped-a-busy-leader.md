# A batch with a padded number could stop a busy leader

**Found by** a second reader of [the pace](votes-queued-behind-records.md), by reading. It was never released, and none of our clients sends such a batch.

**Cause.** To let light callers go first, a leader divides a request by connection. It encoded each batch again, and took the parts to be as long as the whole.
But a client may spell a number in more bytes than it needs. The count of what waits then never came back to nothing, and an assertion would stop the node.

**Fix.** The parts are copied byte for byte. It costs nothing. Test: `a_request_that_is_divided_keeps_its_bytes_and_each_callers_order`.
