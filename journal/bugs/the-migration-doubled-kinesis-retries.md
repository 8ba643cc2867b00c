# The upgrade from release 0.2 doubled a Kinesis SDK's retries

**Found by** an independent test of the migration.

**How it showed.** boto3 kept running through the upgrade, and one to five records were stored twice.

**Cause.** Release 0.2 stored a record, was stopped before it answered, and kept no receipt. The new build found none for the retry.

**Fix.** Every partition with an old build's records rolls before it takes more. If it has no receipts, its last piece gives its child a filter of the records that it has replayed, and the child stores no retry with such contents.
If the log since its snapshot spans under two minutes, the child doubts all retries for 15 minutes, as after a forced seal. No format changes.

**Tests.** `a_retry_of_what_release_0_2_stored_is_not_stored_after_the_migration`, and on real builds `an_upgrade_doubles_no_retry_of_boto3`.

**Tried first:** to doubt all retries in every such child. Every call that had met the outage then failed, and only after all of its SDK's attempts, which took boto3 minutes.

**Cost.** A retry of a stored record fails as in doubt, and so does one with equal contents.

**An SDK then retried for minutes,** since the refusal had status 500: ten attempts take boto3 up to 17. None could succeed, and one that outlasted the doubt would be stored again.
So that `InternalFailure` now has status 400, which SDKs do not retry. The test is `test_an_sdk_does_not_go_on_retrying_a_record_that_its_shard_cannot_judge`.

**A parent that release 0.2 had itself sealed** hands on no doubt. So a log that is whole but spans under two minutes now has all retries doubted too, unless the stream began with it.
That fails more retries in shards that are young or nearly idle. Test: `a_retry_of_what_release_0_2_stored_in_a_busy_partitions_parent_is_not_stored`.

**An empty child** at first did not roll, and nothing in it says which release opened it. Now [every partition rolls](../one-version.md), and the map says which release it migrated from.
Test: `a_retry_of_what_release_0_2_stored_in_an_empty_partitions_parent_is_not_stored`.
