# A bad object stopped compaction in silence

**Found by** an independent test of the operator's tools. Release 0.3 has it too.

**How it showed.** One released object of a compacted topic was damaged or missing. No round committed again, so a deleted key kept all its old values, and `status` said healthy. If only the object's key table was damaged, no reader failed either, and `force-seal` was refused.

**Cause.** A round's reads of the store only logged their errors. And a rescue took no object unless its tables were whole too.

**Fix.** Those reads note a bad object as a reader's do, and the node tries that very part again until it is good. A rescue needs only intact records, and leaves out a key table that is damaged, as it does for a file.

**Cost.** None. The rescue needs version 5, as before.

**Tests.** `a_damaged_object_that_only_compaction_reads_is_named_until_it_is_put_back`, `a_released_partition_whose_key_table_is_damaged_keeps_every_record_and_is_compacted_again`.
