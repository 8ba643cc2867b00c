# Kinesis checkpoints were refused after a restore

**Found by** a review. A restore or a forced seal ended a shard below a consumer's sequence number. `AFTER_SEQUENCE_NUMBER` was then an invalid argument for ever.

**Fix.** In a closed shard, any higher number of that shard stands for its end, and leads to the children. It costs nothing.
`test_history_outlives_an_outage_of_the_store_and_then_every_node` shows it.

A shard that was born after the last catalogue was not found, as an expired one was not. [That made the KCL skip records](the-kcl-skipped-what-followed-a-shard-that-had-gone.md).
