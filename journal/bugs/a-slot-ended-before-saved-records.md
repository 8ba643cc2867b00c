# A fetch said that a slot ended before saved records

**Found by** a review of bfbccf96.

**How it showed.** While one slot had a backlog, its neighbour's high watermark was the consumer's own offset, for up to 10 s after later records were acknowledged.
librdkafka gave `PARTITION_EOF` early, and Streams joined trips with a tariff that had been replaced.

**Cause.** A slot that gave nothing was taken to be at its end, and got the last end that had been heard. But it also gives nothing while the reader's one walk is behind on other slots.

**Fix.** The reader no longer knows any end, and three rules for when to refresh one are gone. Each answer's ends are confirmed by the leaders, after its records have been taken.
So an end is after all that was saved before any record of that answer, which is what Streams relies on. One that is not confirmed in half a second is -1, which clients take for unknown.
An answer without records waits up to 3 s for slow leaders, unless records come. A partition that has been silent for so long is not waited for again.

**Tests.** `test_a_slot_does_not_end_before_saved_records_while_its_neighbour_has_a_backlog` and `test_a_slot_whose_leader_is_silent_has_no_end_and_slows_no_other`.

**Cost.** Every fetch takes a round trip to the leader of each partition that it names, and that leader one to its followers. An idle consumer makes two a second.
With eight partitions on one busy machine, the median from a write to its consumer rose from 1.5 ms to 5 ms, and a backlog of 200 MB took about as long as before.
When a leader dies, one fetch of each consumer is half a second late. Java keeps the last end that it was told while it gets -1.
