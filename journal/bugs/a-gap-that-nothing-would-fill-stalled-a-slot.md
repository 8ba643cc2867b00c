# A gap that nothing would fill stalled a slot

**Found by** a review of bfbccf96.

**How it showed.** After librdkafka's `purge()`, or when one of Java's records had expired in an outage, a slot took nothing from that producer until its other records had timed out too.

**Cause.** A gap got an error that is only retried, unless this node had refused a batch. But clients give batches up too, and raise their epoch only on `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Fix.** [A connection](../../crates/kafka/src/produce/idempotent/out_of_order.rs) gives that error once the same batch has kept finding a gap, with no earlier one coming. Java gets it at once, since it knows whether the batch is its oldest.
This is safe now that [a new epoch doubles nothing](librdkafka-doubled-records-after-a-timeout.md).

**Tests.** `test_librdkafka_gets_past_a_record_that_it_has_given_up` and `a_gap_lasts_only_while_no_earlier_batch_comes`. librdkafka goes on after 2 s, and Java after 0.7.

**Cost.** None is known.
