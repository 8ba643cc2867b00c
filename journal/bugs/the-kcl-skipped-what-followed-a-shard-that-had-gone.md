# The KCL skipped what followed a shard that had gone

**Found by** a review of bfbccf96, with the real KCL. One that was stopped for longer than the retention never got the records that were still kept. Nor did one get those saved after a restore, if it was on a shard that the restore had lost.

**Cause.** Such a shard was "not found". The KCL takes that for an end without children, and later begins the open shards at `LATEST`. In Kinesis the shard would still be there, since shards do not roll.

**Fix.** It is served as a closed and empty shard, whose children are the oldest kept shards that may descend from it (`kinesis/src/operations/gone.rs`). That is worked out from the parents' ids that kept shards have.
To remember each expired shard's range would be exact. But it would grow the map for good, and folders that exist have no such memory.

**Tests.** `test_a_shard_that_has_expired_leads_to_its_children`, and the unit tests of `gone.rs`.

**Cost.** Each such answer lists the stream's whole lineage, and so does each "not found". Where a shard's child has gone too, or after a restore, the children include shards of other keys.
A consumer that had finished one of those and forgotten it reads it again. That takes one that was far behind on the shard that went, and up to date on the other.

## Shards of other keys

A tester of the fix showed both costs with the real KCL.

**Out of order: fixed.** It was behind on one shard when a restore lost another. The lost one led to every heir, and the KCL waits for no parent that it has yet to come to. A key's records came as 5 to 9, and then 0 to 4.
Now a child that may be of other keys names all its kept ancestors as parents, up to 10,000 in one answer. The test is `a_shard_of_other_keys_waits_for_all_its_ancestors`.
The KCL looks those up one by one, so it could still miss one that ends just then.

**Read twice: [since fixed](the-kcl-read-other-shards-again.md).** It was stuck on one shard until that and its child had expired, and was then given another shard's records again. Only the hashes of the shard that went could tell, and nothing had them.
