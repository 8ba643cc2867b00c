# Kinesis did not name a missing object

**Found by** a review of bfbccf96, by reading. A read of a shard whose object was missing or damaged waited for 20 s, and then said only that no node was serving it.

**Cause.** The holder's word was taken for any other refusal, and its name was dropped.

**Fix.** If no holder serves the shard and one has said so, the read fails at once with `ServiceUnavailable`, which names the object.

**Test.** `test_a_read_of_a_missing_object_names_it`, which fails at 4e9716c8.

**Cost.** None.
