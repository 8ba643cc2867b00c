# A topic's first native producer stalled and reordered Java without an id

**Found by** a review of bfbccf96, with no fault. Records waited 5 to 11 s, and about one time in eight a batch was stored behind thousands of later ones.

**Cause.** Batches with unclaimed keys were refused, and [given turns](native-producers-reordered-kafkas-when-they-came.md). Java retries the last first, so the one whose turn it was lay behind others that were refused again and again, until the turns lapsed.

**Fix.** No client but librdkafka hears of that refusal now. A request with keys that it places itself waits for its slots' answers before the next is read. If one refuses, the node claims the keys and [queues the batch again](../../crates/kafka/src/produce/request.rs).
That also mends two known issues for these clients: retries that a node cannot know, and claims that were lost or revoked.

**Test.** `test_any_other_producer_without_an_id_is_refused_nothing_when_native_producers_first_come`, which takes the place of one that was expected to fail.

**Cost.** Such a connection has one request under way at a time. After a wait of over a second it stops waiting for half a minute, so that a stuck partition does not outlast its client's timeout.
librdkafka has a request for each slot, so it keeps the turns.
