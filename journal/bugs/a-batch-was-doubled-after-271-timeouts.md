# A batch was doubled after 271 timeouts

**Found by** seed 40326 of the search. A producer like librdkafka, with a timeout of 26 ms, raised its epoch each time a batch timed out. One batch did so 296 times, and was stored twice.

**Cause.** It was [a known limit](a-displaced-batch-was-forgotten.md#a-second-reader). A node tells the slot how many epochs ago it first sent a batch, in 8 bits. Past 255 it said nothing.
The slot then refused the batch for 16 epochs, and those answers came too late as well. Then it took the batch for a new one.

**Fix.** Past 255 the node says 255. The slot then takes no more batches for unheard than the truth would make it, and goes on doubting the rest.
The node stops saying so 255 epochs after the last timeout, rather than the first. So a producer whose batches are all alike still gets through.

**Tests:** `a_batch_says_that_it_was_sent_before_however_many_epochs_ago`, and for the limit `a_batch_is_doubted_for_as_long_as_it_has_no_answer_and_not_for_ever_after`. The seed passes.

**Cost.** None in the protocol. Two bytes for each failed batch that a node remembers.

**What is left.** A producer that misses 271 refusals in a row, each of which its node had in time, still has the batch stored again.

**A second reader** found no fault, by reading only. An epoch that is later than the true one only shrinks the set of batches that the slot takes for unheard. One that falls out of it is refused as one that may be stored.
