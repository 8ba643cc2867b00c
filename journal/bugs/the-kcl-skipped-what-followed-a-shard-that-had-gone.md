# The KCL skipped what followed a shard that had gone

**Found by** a review of bfbccf96, with the real KCL. One that was stopped for longer than the retention never got the records that were still kept. Nor did one get those saved after a restore, if it was on a shard that the restore had lost.

**Cause.** Such a shard was "not found". The KCL takes that for an end without children, and later begins the open shards at `LATEST`. In Kinesis the shard would still be there, since shards do not roll.

**Fix.** It is served as a closed and empty shard, whose children are the oldest kept shards that may descend from it (`kinesis/src/operations/gone.rs`). That is worked out from the parents' ids that kept shards have.
To remember each expired shard's range would be exact. But it would grow the map for good, and folders that exist have no such memory.

**Tests.** `test_a_shard_that_has_expired_leads_to_its_children`, and the unit tests of `gone.rs`.

**Cost.** Each such answer lists the stream's whole lineage, and so does each "not found". Where a shard's child has gone too, or after a restore, the children include shards of other keys.
A consumer that had finished one of those and forgotten it reads it again. That takes one that was far behind on the shard that went, and up to date on the other.
