# New native readers, exports and Kinesis's consumers got records that `DeleteRecords` had deleted

**Found by** a reading of the manual and the code.

**Cause.** Only the Kafka gateway heeded a slot's start.

**Fix.** The map already has, for each hash, the native offset below which all is deleted. A node now gives that as the earliest place, so readers, new groups and exports begin there, even those of release 0.3. A seek by time goes no lower.

A reader that already has a place before such records still gets them, until their partition goes. The manual has always promised that.

| option for such a reader | why not |
|---|---|
| Leave the records out | It would skip in silence, and an export promises to skip nothing |
| Fail it, as at retention's floor | An export beside Kafka Streams, which purges what it has read every few seconds, would fail for good though every record is there. Kinesis has no such error |

**Tests.** `test_a_new_native_reader_gets_no_purged_record` and `test_a_native_reader_that_was_behind_a_purge_skips_nothing`.

**Cost.** A new reader's checkpoint has a run for each slot that was cut, until it has passed those.

## What is left

- A Kinesis iterator has one offset for all of a shard's slots. For a while, one that had begun at the trim horizon or at a time left out what was below each slot's start. An independent test showed that it then skipped in silence whatever was purged while it ran. That is worse, so it was undone.
- An iterator could carry the starts as they were when it was made. That would not be enough, and was not built. A running consumer asks for each next shard with `TRIM_HORIZON`, just as a new one does, and the request says no more.
  So either both get its purged records, or the running one skips them in silence. `test_a_kinesis_consumer_that_was_behind_a_purge_skips_nothing_in_the_next_shard` holds us to the first.
- A third attempt had a new iterator begin at the lowest of its slots' starts, which needs no new token. For every shard, it failed that test. It was kept for shards without parents, which no consumer comes to from another:
  `test_a_new_kinesis_consumer_begins_after_what_all_of_a_first_shards_slots_have_lost`. That costs one lookup for such an iterator, in a topic that has been trimmed.

## A checkpoint that was too long

With 16,384 cut slots, an independent test got a checkpoint of 160 KB, which Linux takes as no argument. `--checkpoint @FILE` now reads one: `test_a_checkpoint_among_cut_slots_can_be_given_in_a_file`.
The known issues said that such a reader got the deleted records instead. No build did that.

## A node that was paused

An independent test paused a node for 3 s during a `DeleteRecords`. Five of six requests that waited for it then got the old earliest offset, as in release 0.3. A gateway answers from its node's map, and only a longer pause makes that node hear the others first.

**Fix.** For a second after a pause of over 1.15 s, a node passes the questions that say where a topic begins to the metadata group, as it does after a start. So it does for a new native reader.
A gateway also let requests use a topic for 2 s while one of them renewed it. They now all wait if none came to renew it in time.
To ask the metadata group each time would stop new consumers while that is down.

**Tests.** `test_a_node_that_wakes_gives_no_earliest_offset_from_before_a_purge` and `no_request_that_has_lain_through_a_short_pause_gets_the_topic_as_it_was_before`.

**Cost.** A node that wakes while the metadata group is down keeps its Kafka clients waiting for up to 2 s more.
