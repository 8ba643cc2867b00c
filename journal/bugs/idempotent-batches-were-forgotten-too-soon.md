# An idempotent batch was stored twice, and Java was told that a saved one had failed

**Found by** a review, in three ways.

**With `--key-expiry`,** rows expired with keys. A paused node woke, and its old request was stored again. Now that setting only lengthens a row's day. Where the topic has keys
too, that takes a new log entry, from cluster version 3. The test is `a_slot_remembers_a_producer_for_longer_than_its_topics_keys`. The cost is that the setting no longer frees rows' memory.

A pause can outlast a day too. So for a second after one of 15 s or more, a node refuses every Produce request, which also spares producers without an id
(`test_a_write_that_has_waited_through_a_long_pause_is_refused`).

**When a batch is refused for good,** librdkafka raises its epoch and sends all its open batches again from zero. One that had timed out, but was stored, was stored again.
Now the gateway that timed it out knows it by its records and their times, and tells the slot from which batch on the producer has heard nothing. Those only take their new numbers.
The slot alone could not tell them from new batches with the same records. So this still doubles, as it does in Kafka, if the batch comes again through another node, or its node has died.
The test is `a_batch_that_is_in_doubt_when_its_producer_raises_its_epoch_is_stored_once`.

**Java** moves on to another node while a frozen one owes it an answer. Its retry was then older than the five batches that a slot remembers, and was called out of order.
Now a row counts how many numbers it has had without a gap, and a batch among those gets `DUPLICATE_SEQUENCE_NUMBER`, which clients take for success, with no offset.
The test is `test_a_repeat_from_before_the_last_five_batches_is_called_saved`.

**A second reader** found that a raised epoch doubles a batch through the *same* node too, if that node stored it in time and only the answer was lost. docs/kafka.md said otherwise.
A test of that was expected to fail, until the change below. No exact fix exists: the nodes see the same if the answer arrived, and the next batch is just like it.
To compare the records' times as well would make that rare, but would turn a double into an acknowledged record that is lost. Nodes could tell each other of the batches that they have timed out, which was not tried.

## It fails loudly now

The twins are real, so no answer of success is right for both: to store the batch may double it, and not to may lose it. An error is true of both. A row now has the checksums of its batches' times, and a batch that is
one of the last five down to those, under a later epoch, gets `UNKNOWN_SERVER_ERROR` and is not stored. librdkafka had doubled all three of its unanswered batches in
`test_librdkafka_doubles_nothing_when_it_raises_its_epoch_with_answers_lost`, and now doubles none. The test by hand asked for success, and is replaced by `test_a_batch_whose_answer_is_lost_is_not_stored_again_under_a_new_epoch`.

**Cost.** Such records are reported as failed though they are almost surely stored, and an application that sends them again doubles them itself. It happens only beside a batch that has failed for good.
Each failure raises the epoch again, so a producer whose batches are all alike, times too, has up to 16 refused. A client that cut its records into other batches would not be recognised.
