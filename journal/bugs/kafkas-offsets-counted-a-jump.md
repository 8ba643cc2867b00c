# The earliest offset and a group's lag took a jump for records

**Found by** a review of bfbccf96.

**How it showed.** After a restore, a Sarama group that had read everything skipped all that was saved next, if retention had deleted the slot's older records.
And `tidelog_group_lag_records` was in the trillions for a group with nothing to read.

**Cause.** Sarama goes to the end if its commit is below the earliest offset. That was given as the far side of the jump, though a fetch from the near side is served.
The lag was the end less the commit.

**Fix.** The earliest offset is the lowest that a fetch accepts: it goes back over each jump that no deleted record follows. The lag leaves the slot's jumps out.
Both ask for jumps only where an offset is high enough to follow one, since nodes of release 0.2 do not know the question.

**Tests.** `test_the_earliest_offset_is_before_a_jump_though_retention_has_deleted_what_was_there` and `test_a_groups_lag_leaves_out_a_jump`.

**Cost.** One more call to the leaders, in topics that have jumped. Kafka's own tools subtract offsets, and still show the large lag. A slot remembers eight jumps, and older ones still count.

## The highest timestamp

The same review saw `OffsetSpec.max_timestamp()` answered with the slot's end, since every negative time but -2 was taken for -1.
Those are now refused with `UNSUPPORTED_VERSION`: `test_the_highest_timestamp_is_refused`.
