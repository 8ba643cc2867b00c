# Children that the map had not heard of were not held to `--memory`, nor asked for a key's number

**Found by** a review of bfbccf96. The metadata group lost its majority during a split, which finished by itself. The children then refused no key, and nodes reached 340 MiB of 256. `last-key-seq` got no answer for their keys.

**Cause.** Both went by which partitions the map calls open.

**Fix.** A node [adds up](../../crates/node/src/partitions/tables.rs) the replicas that have opened and not ended. A sealed replica [passes the question on](../../crates/node/src/partitions/redirects.rs) to the child that has the key.

**Tests.** `children_that_the_map_has_not_heard_of_refuse_keys_that_there_is_no_memory_for` and `a_child_that_the_map_has_not_heard_of_says_what_a_keys_last_number_is`.

**Open.** Kinesis's consumers cannot enter such children either, since a shard is looked up in the map.
