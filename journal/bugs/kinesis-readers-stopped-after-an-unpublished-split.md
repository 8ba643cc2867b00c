# Kinesis's readers stopped after a split that was not published

**Found by** a review of bfbccf96. The metadata group lost its majority in mid-split. The children took writes, and native readers went on, but `GetShardIterator` of a child failed until the group was back.

**Cause.** A shard was looked up only in the map, where the children were still reserved.

**Fix.** If that takes over 200 ms, the node finds the child's parent in its own map, and asks that, as native readers do (`Session::locate`).

**Test.** The review's script, `reshards/kinesis_readers_stop_after_an_unpublished_split`, which is now among the fixed ones of `tests/known-issues`.

**Cost.** Each read of such a child takes 200 ms longer. `ListShards` has the children only once they are published.
