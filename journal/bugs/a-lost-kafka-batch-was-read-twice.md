# A Kafka batch that a restore had lost was read twice

**Found by** the audit, in `life-after-two-restores`. An idempotent librdkafka's batch was committed and read, and its answer was lost with the cluster. The restore lacked its partition. The producer sent it again,
and it was stored at a new offset. The log has it once, but readers that ran on had it twice.

**Cause.** A native producer says that a record may be stored already, and after a loss is answered `unknown`. A Kafka batch does not say whether it has been sent before.

**It is open,** and no fix has been tried. A slot could fail each older producer's first batches after a loss as probably stored. That would fail new records too, and their callers would send them again, lost ones among them.

**Test.** `known_issue_a_batch_that_was_read_and_then_lost_is_not_stored_again` is expected to fail.
