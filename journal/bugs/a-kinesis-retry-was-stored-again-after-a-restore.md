# An SDK's retry was stored again after a forced seal or a restore

**Found by** a review of bfbccf96. The README admitted it.

**Cause.** A partition that follows either has no receipts, and took that for proof that no earlier attempt had been stored.

**Fix.** It begins with a full filter of calls whose receipts have gone, which lasts 15 minutes and is handed to its children as any other is. So a retry without a receipt fails with `InternalFailure`, which is true of both cases.

**Test.** `test_a_restore_stops_no_consumer_and_doubles_no_retry`, which fails at 4e9716c8. `a_retry_whose_receipt_went_with_a_forced_seal_is_not_stored` has a mutant.
The first also shows that a consumer which follows only `ChildShards` gets past a shard that the restore lost. The README still listed that, though it had been fixed.

**Cost.** Retries that were never stored fail too in that time. A replica that restarts before its next snapshot counts the 15 minutes again. First attempts are never doubted, so
one that is delayed across both its own retry and the seal would still be stored. Its node gives a record up after 20 s.
