# A planned stop hung up on a Java that was about to send

**Found by** a tester of 00c2d403. Java without an id sent in bursts over a link with 35 ms of delay each way, and nine stops put 17 records out of order.

**Cause.** A stopping node tells Java to pause in its answers, and hung up after 50 ms of quiet. A Java that was resting had been told nothing, and 50 ms is less than such a round trip. What was in flight was put back last first.

**Fix.** The node hangs up only once an answer has told Java to pause, and 400 ms of that second have been quiet. It waits up to 1.5 s for a request to answer.

**Test.** `test_a_node_that_stops_does_not_hang_up_on_a_java_that_rests_or_whose_burst_is_on_its_way`. The tester's script now finds nothing.

**A tester of that fix** found that the node refused everybody else while it waited. The others name it as a leader until it ends, so Sarama used up its retries there. And librdkafka without an id, whose writes were left unanswered, could move meanwhile and overtake them.
It now goes on storing their writes while it cannot end anyway: `test_a_node_that_waits_for_java_refuses_no_other_client_at_first`. To have it leave itself out of its own answers only made Sarama dial its closed port, and was withdrawn.

**Cost.** A stop takes 0.6 s with such a producer, or 1.6 s if that is idle, where it took 0.2.

## What is left

A Java that rests for all of that time, and sends two batches for one slot within a round trip of the hang-up. A broker can say nothing unasked, and the node must end. That is the README's issue of a slot that moves.

A client that was not yet connected found the port closed for that time. [That is fixed](a-stopping-node-used-up-saramas-retries.md).
