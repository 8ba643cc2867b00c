# A deleted stream's records stayed in set-aside files and orphans

**Found by** a reading of the code.

**Cause.** Nothing ever deleted a `set-aside`, `unchecked` or `orphan` file.

**Fix.** A node notes which stream each file of lines belongs to, while its map still knows, and deletes it when it sees that stream deleted. A sealed orphan goes if its footer names that stream. A stream that vanishes because the map leaves its history is not deleted. To delete the files of every partition that is gone, as is done for `dropped` files, would take the last copies of expired or lost partitions along with an unrelated stream.

**Cost.** A note in the write-ahead log, which release 0.3 ignores. An operator who wants to replay such a file into a stream that is made anew must copy it first. [Files whose stream cannot be told](../../docs/internals/storage-format.md#after-a-deletion) stay.

**Test.** `what_is_set_aside_outlasts_retention_and_is_erased_with_its_stream` and `orphans_are_erased_with_their_topic_and_with_no_other_stream`.
