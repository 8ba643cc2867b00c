# Kinesis answered with a number that was not the record's, and listed half of the hashes

**Found by** a review.

**A sequence number.** When an ack is lost, the producer learns that a record is saved, but not where. The answer was then the shard's end, and `AT_SEQUENCE_NUMBER`
skipped the record. The node now reads back from the end until it has found it. Test: `test_a_record_whose_ack_is_lost_gets_its_own_sequence_number`. It costs a short read after
a failover. Records that are found so, and are alike in every byte, may be given each other's numbers.

**The trim horizon.** Retention by size deleted one parent of a merge, and `AT_TRIM_HORIZON` then listed only the other. Both now go together. Test:
`a_merges_parents_are_deleted_together`. It keeps one more partition for a while. Nor does a page in the object store end between them: `a_page_does_not_end_between_a_merges_parents`.

**A second reader** found two more, which are now fixed. Each test was expected to fail until then.

- A caller that may only write still got the shard's end. The node now asks the partition for the record's [receipt](kinesis-doubled-what-it-could-have-stopped.md#receipts), which needs only the right to write, and reads only if that fails.
  Test: `test_a_caller_that_may_only_write_gets_its_own_sequence_number_when_an_ack_is_lost`.
- The number that continues a subscription did not carry its `AT_TIMESTAMP`, so records from before that time were given too. Until a record has been given, it now has that in place of the partition. It is shorter, not longer, than
  other numbers, so that a consumer which compares them drops nothing. A node of release 0.2 refuses it. Test: `test_a_continued_subscription_keeps_a_time_that_is_yet_to_come`.

That number first had the time only while it was yet to come. **A second reader** was given earlier records by a subscription that was still passing over them when the time came:
`test_a_continued_subscription_keeps_a_time_that_has_come_before_it_has_caught_up`.
