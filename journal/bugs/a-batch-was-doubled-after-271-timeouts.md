# A batch was doubled after 271 timeouts

**Found by** seed 40326 of the search. A producer like librdkafka, with a timeout of 26 ms, raised its epoch each time a batch timed out. One batch did so 296 times, and was stored twice.

**Cause.** It was [a known limit](a-displaced-batch-was-forgotten.md#a-second-reader). A node tells the slot how many epochs ago it first sent a batch, in 8 bits. Past 255 it said nothing.
The slot then refused the batch for 16 epochs, and those answers came too late as well. Then it took the batch for a new one.

**Fix.** Past 255 the node says 255. The slot then takes no more batches for unheard than the truth would make it, and goes on doubting the rest.
The node stops saying so 255 epochs after the last timeout, rather than the first. So a producer whose batches are all alike still gets through.

**Tests:** `a_batch_says_that_it_was_sent_before_however_many_epochs_ago`, and for the limit `a_batch_is_doubted_for_as_long_as_it_has_no_answer_and_not_for_ever_after`. The seed passes.

**Cost.** None in the protocol. Two bytes for each failed batch that a node remembers.

**What was left.** A producer that missed 271 refusals in a row, each of which its node had in time, still had the batch stored again.

**A second reader** found no fault, by reading only. An epoch that is later than the true one only shrinks the set of batches that the slot takes for unheard. One that falls out of it is refused as one that may be stored.

## Only a refusal that was heard counts

That limit, and the one of 16 changes of node, had one cause. The leader counted the refusals that it gave, and cannot know which arrived. A connection can: a client raises its epoch only when it has all its answers,
and hangs up if it gives one up. So the leader's count is removed, and a slot doubts such a batch for ever. [The connection counts](../../crates/kafka/src/produce/idempotent/epoch_bumps.rs), and after 16 tells the slot not to doubt.

**Tests.** `test_a_batch_whose_refusals_are_lost_is_never_stored_again_and_one_of_many_alike_is` loses 299, and failed before. `a_batch_whose_refusals_were_all_lost_is_not_stored_again` was the one expected to fail.
In `slot_retries.rs`, the batch that got through after 16 refusals is now refused 66 times, and gets through only when its caller ends the doubt.

**Cost.** A producer whose batches are all alike, times too, begins its 16 again on each new connection. No format changes.

**KafkaJS's two cases stay.** Each has [a twin](kafkajs-reused-its-numbers.md#a-refusal-tells-the-twins-apart) with the same bytes and the opposite right answer, and no connection can part them. KafkaJS hangs up when it gives a request up,
so the retry is the first thing on a new one, as a repeat on purpose can be. A longer memory would only turn the double into a dropped record.

**A second reader** found the leader's count still in [the doubt after a loss](a-lost-kafka-batch-was-read-twice.md). Sixteen refusals by one leader took the batch, heard or not, and [a refusal that is put off](a-frozen-node-held-kafka-clients.md#the-refusal-waits-and-not-the-client) is one that is not heard.
That count now ends the doubt only on the gateway's word, or for KafkaJS. `no_number_of_refusals_that_were_not_heard_takes_a_batch` fails without that. It costs any other client that keeps its epoch after a failure, and whose old batches are all alike, a new id.
The changed tests are as strict as before or more: each refusal that they demanded is still demanded, and the new client test covers the count that moved.
