# Java overtook itself at a new node, and was reordered or doubled

**Found by** a review of bfbccf96, in two ways. Java writes through a slot's new node while the old one owes it answers.

**Reordered.** Once any stream had been deleted, a new topic took any first number from an older producer. While Java's first batches waited at a paused node, a later one became the slot's first.
Now Java begins every slot at zero. It is told `OUT_OF_ORDER_SEQUENCE_NUMBER`, which it only retries unless the batch is its oldest, and then it raises its epoch. That also holds for a topic that really was made again.
An unknown client may not survive that error, so it is still taken up at any number. If an earlier batch then comes, that fails for good, and cannot land behind later ones.

**Doubled.** A refused record raised its epoch, and it sent again an unanswered batch that was more than five back. Now each batch names its connection.
One that drops out of the last five is set aside if later ones have come another way. Its retry gets its offset, and under a new epoch it fails as probably stored.

**Tests.** `an_overtaking_producers_later_batch_does_not_become_a_slots_first` and `a_batch_that_its_producer_has_overtaken_is_not_stored_again_under_a_new_epoch`.

**Cost.** A row of Java's grows by up to 400 bytes at each change of connection, until its first batch 15 minutes later. Beyond that time, or 64 batches, one could still be doubled under a new epoch.
