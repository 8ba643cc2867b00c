# A dying node passed for a running one

**Found by** CI, once: `test_its_pause_before_a_dial_does_not_outlast_a_node_that_has_ended` saw librdkafka keep its handle for a killed node, and with it the pause before a dial.

**Cause.** A node dials a peer that has gone silent, and leaves it out of its answer to Metadata only if the dial is refused. A process that is killed can close its connections before its listener.
A dial in between was taken by the kernel and then reset, and any end of the connection counted as a sign of life. The client's slots had moved, so it never asked again.

**Fix.** After a reset it dials once more.

**Test.** `a_node_that_ends_before_it_accepts_the_dial_has_ended` fails without the fix. With 24 copies at once on six cores, the client's case failed 5 times of 120 before, and none of 192 after. That test is unchanged.

**Cost.** A second dial.

**A second reader** found no fault, by reading only. Only a refused dial counts as an end, so no running node is taken for one. Both dials share one time limit, and two resets count as life, as one did before.
