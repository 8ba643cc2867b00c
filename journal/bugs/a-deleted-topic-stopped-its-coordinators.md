# Deleting a topic with an open transaction stopped the cluster

librdkafka's own test 0098 leaves a transaction open, and deletes its topic. A minute later two of three nodes spun at full speed and answered nobody. A profile showed only `Courier::turn`.

The transaction had timed out, and its coordinator went to tell the slot. It struck a slot whose topic is gone from those still to be told, but did not count it as told.
So it listed the slot again at once, within the same turn. The next leader of that shard did the same, and a restart would not have helped.

Such a slot now counts as told. `a_transaction_whose_topic_is_deleted_ends_at_its_timeout` never ended without that. No scenario had deleted a topic that had transactions.
