# The KCL dropped records of aggregates that were stored whole

**Found by** reading. On a stream that hashes with MD5, an aggregate from any caller but the KPL was stored whole. The KCL drops each of its records whose MD5 is outside the shard.
That is so if its keys are mixed or its shard has just split, and in a copy of the stream, which places it by its outer key.

**Fix.** The exception is deleted: every aggregate that comes through this API is unpacked. `test_anyones_aggregate_is_unpacked` shows it, and fails at 4e9716c8.

**Cost.** Readers get such a caller's records one by one, as they do the KPL's. Libraries that unpack aggregates pass those on.

## What is left

Aggregates that are stored already, or that a native client writes, stay whole. A node changes no saved byte.

A KPL whose `User-Agent` a proxy has dropped is shown the real shards. After a reshard it is told of one that it did not expect, and sends the records again as a new call.
The answer would have to name the shard that it expects, which only its own copy of the list says. To show every caller the fixed shards would break consumers, and to refuse others' aggregates would break their writers.
`test_known_issue_a_kpl_without_its_name_is_told_that_a_saved_record_missed_its_shard` shows it.
