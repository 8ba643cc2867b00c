# The KCL read other shards again when one had expired

**Found by** a tester of [an earlier fix](the-kcl-skipped-what-followed-a-shard-that-had-gone.md), with the real KCL. It was stuck on one shard until that and its child had expired, and then got another van's 100 records a second time.

**Cause.** Nothing remembered an expired shard's hashes, so it led to every oldest shard that might descend from it.

**Fix.** The map keeps the id and the range of each partition that expires or moves to a page, in streams that have a retention (`control/src/map/traces.rs`). That gives the true lineage.
A shard that has gone leads past the rolls that have gone too, and stops at each split and merge, so that a merge's child still waits for both its parents.

**Rejected.** The range in the sequence number: the KCL has none for a shard that it has yet to read, as in this case. To lead straight to the oldest descendants: a merge's late parent would have its child read again.

**Tests.** `test_shards_that_have_expired_lead_only_to_their_own_descendants`, which fails at 4e9716c8, and `what_has_expired_leads_to_just_what_followed_it`, on random lineages.

**Cost.** Up to 16,384 traces of 24 bytes in the map, behind a flag in its stamps, so older maps load as they are. A new request, `Kin`. A consumer takes two steps for each split or merge that has expired.

## What is left

A shard that a restore has lost was never in the restored map. One that left the map over 16,384 others ago, or before version 3, or while its stream had no retention, is forgotten. Those still lead to all that may descend from them.
To refuse would stop every KCL after a restore or a long stop, though the answer is right for all but one that is stuck on that shard while it finishes others. Its owner's only way on would be to read everything again.
`known_issue_a_shard_that_the_map_has_forgotten_leads_to_shards_of_other_keys` shows it.

A second reader agrees, for a shard of which the KCL has read nothing. Its request has only the id. Two histories, in one of which the first two shards' ids are swapped, leave the same map and the same request, and call for different successors.
For a shard that it has read from, one way is left to try: a sequence number that carries its shard's hashes. That changes every number, and helps none that has been given out.

The refusal was then built, for any unknown shard with more than one possible successor. After a restore of a stream of two shards, a request for a lost shard got `InvalidArgumentException` and no way on, so it was undone. The longer numbers were not built.

Longer numbers would also harm every running consumer once. The KCL skips an aggregate's finished parts by comparing sequence numbers, and a record's longer number is above its own checkpoint, so it would get those again at the upgrade.
They would help no consumer that is stuck before a shard's first record, which is the case that was found. So this is now listed as a limit.
