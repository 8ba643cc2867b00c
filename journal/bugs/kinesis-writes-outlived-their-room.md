# Kinesis writes took more than they were charged for

**Found by** a review of bfbccf96.

- **Callers that timed out on a dead shard held up all streams' writes for 10 s.** Their stream's share was given back when they hung up, and their records stayed in the common buffer.
  The share now stays with the call until its records have their outcomes. `test_the_records_of_callers_that_have_hung_up_count_against_their_stream` shows it.
- **Aggregates of small records took a node of 256 MiB to 390.** A request was charged for its body, and then unpacked into up to 262,144 records.
  They are now counted first, and wait for a share that is their stream's. That was not enough: the review's script still reached 288 MiB, since each record took 512 bytes on its way to the producer.
  So a request is now sent in parts of 16,384 records, and keeps its share until the last. The script reaches 230 MiB. It is `kinesis/kpl_aggregates_pass_the_memory_limit`, among the fixed ones of `tests/known-issues`.
  `test_a_request_that_is_sent_in_parts_is_stored_once_and_in_order` checks the parts.

**Cost.** A request of over 16,384 aggregated records takes a round trip for each part, and its stream's other aggregates may wait for it. If a part waits 20 s for a shard that is down, the later ones fail, though their shards are up.

[Every other request's costs](../every-call-kinesis.md#costs) have been gone through too.
