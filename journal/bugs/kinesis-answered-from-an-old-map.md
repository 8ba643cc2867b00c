# Kinesis answered from an old map

**Found by** a review of bfbccf96, with a node cut off while a stream was made again or resharded. The first three are shown by `test_kinesis_late_calls.py`. The retried put, and the stream made just after `init`, are shown only by the review's scripts.

- **An iterator read another shard, or its shard was "not found",** which the KCL takes for its end. The shard's number was added to the old stream's first partition, and looked up in the new stream.
  The partition's stream is now compared with the one whose numbers were used. "Not found" is said only once the stream is known to be current.
- **`UpdateShardCount` succeeded and did nothing,** since it planned from the node's own view. It now plans from the metadata group's.
- **Lists of shards were old.** A node's own view is now given only if an open shard or the metadata group confirms the stream. So lists go on while that group is down, and take about twice as long then.
- **A retried put named a shard by the deleted stream's numbers.** An attempt no longer sends records again after a deletion, and an answer uses the numbers of the stream that has the record.
- **A list by time left out a shard with records of that time,** with no fault. A seal is dated by the controller's clock, which lags. A shard now counts as closed only after its last record too.
  `a_list_by_time_has_a_shard_whose_last_record_is_dated_after_its_seal` shows it.

**Also.** A stream that was made just after `init` got two replicas, since the nodes were counted at once. `CreateStream` now asks for three first, which waits for nodes that are joining.

**Cost.** `ListStreams` has no shard to confirm it, so it now fails while the metadata group is out of reach.
