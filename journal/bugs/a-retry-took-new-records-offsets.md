# New records that went with a retry were acknowledged without their offsets

**How it showed.** In the audit's `kafka-stuck-partitions`, partitions had no majority for 12 and 22 s. Five librdkafka producers without an id then had 599 acks with no offset, for records that had waited as little as 0.1 s.
Only a batch that has timed out is meant to lack one. No record was lost, doubled or reordered, and no offset was wrong.

**Cause.** librdkafka cuts its retries into new batches, and fills them up with new records. [The node knows the retries](our-own-timeouts-doubled-kafka-records.md), and does not store them again.
So that batch's records lie apart, if anything was written in between. Kafka's answer has one offset for a batch, from which the client counts.

**Three attempts failed.** Each changed the answer to a batch whose records lie apart, and was run once with the script below.

| the answer | what librdkafka did |
|---|---|
| as it is | 809 of 4,184 acks had no offset, though they were in time |
| `REQUEST_TIMED_OUT`, in the hope that the retries and the new records come back in separate batches | They did not. 1,403 of 3,392 records were stored and still unanswered when the script gave up, 40 s after the last write |
| `NOT_LEADER_OR_FOLLOWER` | the same, with 1,404 of 3,388 |
| the offset from which the new records count rightly | Every ack had an offset, but four offsets were each given to two records. A wrong one is worse than none |

## No retry for as long as the request may wait

A second reader found that the timeout came 20 s sooner than it had to. librdkafka's requests name 30 s, and only a busy leader was given that long.

**Fix.** A batch of librdkafka's without an id waits until 2 s before that timeout, and 28 s at most, whatever its leader does. So a shorter outage makes no retries, which also spares them the [doubles of a slot that moves](a-moved-slot-doubled-a-batch-that-had-timed-out.md).
Once one has timed out, the connection's others wait only 8 s, until none has for 16 s. Its unread requests would otherwise soon be a minute old, and it would hang up.

**Test.** `test_a_partition_that_is_stuck_doubles_and_reorders_nothing[outwaited]`. The audit's scenario is unchanged. It had 2,663 such acks on a3dea9c8, and now passes, since its outages are shorter than that.

**Cost.** Answers go in order, so a partition without a majority holds that connection's other slots for up to 28 s, and not 8. Kafka does the same.
A producer whose `socket.timeout.ms` is below its `request.timeout.ms` hangs up meanwhile, and doubles what it had in flight.
And more acks lack offsets after a longer outage: 3,600 to 22,000 after 45 to 110 s, where 700 to 2,700 had. Through outages of 25 to 150 s neither build lost, doubled or reordered a record.

## What is left

**A longer outage has no fix.** librdkafka's source has a batch end only at its size, or at a record whose pause is longer than the first's, and older records have the longer pauses.
A batch that is at a frozen leader must be answered before its client hangs up, and may yet be stored, with another producer's right behind it. Its client then chooses the retry's batch, and no answer bears on that.
The new records in it cannot be put next to the old. So a success has a wrong offset or none, an error that is retried brings the same batch back, and any other says that stored records have failed. To store it whole doubles the retries.
To leave room behind each batch would not do either: nobody knows for how many records, and readers would have to wait at the gap.

`tests/known-issues/kafka/a_retry_takes_new_records_offsets.py` is expected to fail.
