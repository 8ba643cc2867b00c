# A drill made a consumer skip in the original cluster

**Found by** an independent test of restores. Release 0.3.0 has it too.

**How it showed.** A cluster was stopped, a drill ran at its addresses, and the cluster started again. A default librdkafka consumer that had kept running skipped 100 of 400 records, with no error.

**Cause.** The drill took it across its jump. [A foreign offset](an-offset-of-another-restore-was-taken-across.md) was recognised only inside a jump of the cluster's own. Beyond the slot's end it was out of range, so the consumer went to the end.
Kinesis likewise called the drill's shard "not found", which the KCL takes for its end.

**Fix.** An offset that only a jump leads to, and that is far beyond the end, gets `POLICY_VIOLATION`. Such a shard gets `InvalidArgumentException`. An offset from 2⁵³ up is still out of range, since programs seek there to be reset.

**A test of that fix** still had a running consumer reset. If the search outlasted the fetch, the gateway went by the slot's end alone. Such a fetch is now answered empty: `an_offset_far_beyond_the_end_waits_for_its_readers_verdict`.

**The first test** also found a lost shard "not found" if ids had jumped less than 17 minutes before. A jump was known only by a step of 2³², and the least is 409,600. A step of 2¹⁸ now counts.

**Cost.** A consumer that brings an offset above 2³¹ from another cluster is stopped, and not reset. If a quarter of a million partitions are made during one shard's life, a forgotten shard also leads to that one's children.

**Tests.** `test_a_place_in_a_drill_skips_no_record_of_the_original`, and the first case of `a_shard_that_a_restore_has_lost_leads_to_those_that_the_restore_made`.
