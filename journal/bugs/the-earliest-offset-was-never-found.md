# The earliest offset was never found in a deep lineage

**Found by** a review, with 16,384 quiet slots and 300 partitions before their first records.

**Cause.** Each slot's search reads every partition on the way. After 8 s, ListOffsets dropped all that it had found, and failed every slot. One partition that was down did the same.

**Fix.** It answers the slots that are done, and clients ask again for the others. If retention has deleted nothing, the answer is 0 with no search.

**Tests.** `test_a_partition_that_is_down_fails_only_its_own_slots_in_a_search` and `test_the_earliest_offset_of_a_whole_topic_takes_no_search`.

**Cost.** One call to the node's own map.
