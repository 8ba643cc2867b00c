# librdkafka was told that a record was delivered, and it was in no log

**Found by** a review. A partition had no majority for ten seconds, during an idempotent producer's first two writes to a slot. The first timed out in the
gateway. The second was stored, and librdkafka took its ack for both.

**Cause.** A slot takes any first number from a producer that it may have forgotten, unless the batch says that it follows another. The gateway stopped saying
so as soon as the earlier batch had any answer, even a failure.

**Fix.** The gateway [remembers each producer's first failed batch](../../crates/client/src/machine/slots/holes.rs) for five to ten minutes, by the topic's name.
Later batches still say that they follow it, until it is stored or the epoch rises. That covers what the listener refuses itself too, such as a topic that is not yet there.

**Tests.** `a_producer_that_may_have_been_forgotten_does_not_start_behind_a_batch_that_timed_out`, for which the simulator's producers learned librdkafka's rule,
and `test_a_batch_does_not_take_the_place_of_one_that_found_no_topic`.

**Cost.** A forgotten producer that gives a batch up without raising its epoch waits up to ten minutes. Any deletion still makes older producers count as forgotten in later topics.
A client that sends a later batch to another node while the first is unanswered, as Java can, may then have the first refused. It is told so.
