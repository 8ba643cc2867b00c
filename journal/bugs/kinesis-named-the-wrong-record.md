# Kinesis answered with a number that was not the record's, and listed half of the hashes

**Found by** a review.

**A sequence number.** When an ack is lost, the producer learns that a record is saved, but not where. The answer was then the shard's end, and `AT_SEQUENCE_NUMBER`
skipped the record. The node now reads back from the end until it has found it. Test: `test_a_record_whose_ack_is_lost_gets_its_own_sequence_number`. It costs a short read after
a failover. A caller that may not read the stream still gets the end, and records that are alike in every byte may be given each other's numbers.

**The trim horizon.** Retention by size deleted one parent of a merge, and `AT_TRIM_HORIZON` then listed only the other. Both now go together. Test:
`a_merges_parents_are_deleted_together`. It keeps one more partition for a while. A page in the object store that ends between two parents can still part them.

**A second reader** added `test_known_issue_a_caller_that_may_only_write_gets_the_shards_end_when_an_ack_is_lost`. A node acts only with its caller's rights, so a fix
needs a way to ask a partition where a record is without reading it. `test_known_issue_a_continued_subscription_forgets_a_time_that_is_yet_to_come` shows another wrong
start: the number that continues a subscription does not carry its `AT_TIMESTAMP`, so records from before that time are given too.
