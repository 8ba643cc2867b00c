# Every planned stop reordered Java without an id

**Found by** a review of bfbccf96. At 200 records a second, about five batches were stored backwards at each stop.

**Cause.** A stopping node left requests without a producer id unanswered, since librdkafka puts them back in their order. Java puts each at the front of its queue.

**Fix.** [Such a connection of Java's](../../crates/kafka/src/produce/plain/moves.rs) keeps the node running, which stores all that comes. Its answers tell the client to pause, as a quota does.
Once nothing has been in flight for 50 ms it is hung up on, and asks who leads with nothing to send again.

**Test.** `test_a_node_that_stops_stores_what_java_sends_and_has_it_pause_before_it_hangs_up`. The real client had none of 3,996 records out of order in six stops.

**Cost.** A stop takes 50 ms longer. An idle client that sends two requests just as it is hung up on can still have them swapped, and so can one whose requests take the stop's whole 3 s.
