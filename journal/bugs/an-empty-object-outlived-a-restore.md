# An object without records outlived a restore

**Found by** seed 9100263, one of 400: "nothing names `data/…09-10`". Nothing was lost.

**Cause.** A restore ended a partition with no records, and named a salvage's object for it. The sweep keeps any larger object of such a partition, since that may be the last copy of records.
This one was the old cluster's own upload, of 152 bytes. It had no records either, and was larger by its tables. The first guess, that the new unordered listing had skipped it, was wrong.

**Fix.** The sweep reads such an object if it has at most 256 KiB, and deletes it if its footer is intact and says that it has no records. A larger or damaged one stays until its partition expires, as before.

**Test.** `an_object_with_only_tables_is_swept_after_a_restore` plays the seed, which a change of timing can turn into another run.
