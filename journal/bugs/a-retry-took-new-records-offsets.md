# New records that went with a retry were acknowledged without their offsets

**How it showed.** In the audit's `kafka-stuck-partitions`, partitions had no majority for 12 and 22 s. Five librdkafka producers without an id then had 599 acks with no offset, for records that had waited as little as 0.1 s.
Only a batch that has timed out is meant to lack one. No record was lost, doubled or reordered, and no offset was wrong.

**Cause.** librdkafka cuts its retries into new batches, and fills them up with new records. [The node knows the retries](our-own-timeouts-doubled-kafka-records.md), and does not store them again.
So that batch's records lie apart, if another producer wrote in between. Kafka's answer has one offset for a batch, from which the client counts.

**It is open, and no fix was tried.** Once they lie apart, any offset would be wrong for some of them. To store the batch whole doubles the retries, as it did before. To refuse it brings the same records back together.

**Test.** `tests/known-issues/kafka/a_retry_takes_new_records_offsets.py` is expected to fail. The audit's scenario fails for this too, and its check is unchanged.
