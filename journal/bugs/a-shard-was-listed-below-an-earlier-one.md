# A shard was listed below an id that had already been given

**Found by** a tester, with no fault. A consumer that lists only above the highest id that it has seen never found some shards of one `UpdateShardCount`, and skipped their records.

**Cause.** A reshard's children get their ids when it begins, and reshards end in any order.

**Fix.** A list that shows a reshard under way asks its own node for the lowest id that is still reserved. It waits until that is above every shard that it has seen, and then lists the stream
as far as that id. A parent whose children are above it is shown as open. So a list has every reshard that had ended before the call, and no hole (`kinesis/src/operations/shards.rs`).

**Rejected.** To cut the list at once would show a shard as open after its `SplitShard` had been answered. To wait until nothing is under way would fail all through a large `UpdateShardCount`.

**Tests.** `test_no_shard_is_listed_before_one_with_a_lower_id` and `test_a_consumer_that_lists_above_its_highest_id_finds_every_shard`. Both fail at 4e9716c8.

**Cost.** While a reshard is stuck and a later one has ended, `ListShards` and `DescribeStream` fail after 10 s. That takes a shard or a metadata group without a majority, or a table of keys that is as slow to hand on. There is a new request, `Outline`, which a node sends only to itself.
