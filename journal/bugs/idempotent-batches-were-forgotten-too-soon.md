# An idempotent batch was stored twice, and Java was told that a saved one had failed

**Found by** a review, in two ways.

**With `--key-expiry`,** rows expired with keys. A paused node woke, and its old request was stored again. Now that setting only lengthens a row's day. Where the topic has keys
too, that takes a new log entry, from cluster version 3. The test is `a_slot_remembers_a_producer_for_longer_than_its_topics_keys`. The cost is that the setting no longer frees rows' memory.

**Java** moves on to another node while a frozen one owes it an answer. Its retry was then older than the five batches that a slot remembers, and was called out of order.
Now a row counts how many numbers it has had without a gap, and a batch among those gets `DUPLICATE_SEQUENCE_NUMBER`, which clients take for success, with no offset.
The test is `test_a_repeat_from_before_the_last_five_batches_is_called_saved`.
