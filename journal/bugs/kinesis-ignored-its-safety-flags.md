# Kinesis ignored the fields that say "do not"

**Found by** a review. `DryRun` stored its records, and `DeleteStream` deleted a stream with consumers unasked.

**Cause.** Fields that an operation did not name were dropped unread.

**Fix.** Every field of every operation that is served was compared with boto3's model. `DryRun` is refused in any request, since we cannot say that
one would succeed. `EnforceConsumerDeletion` and `ListStreamConsumers`' `StreamCreationTimestamp` are honoured, and a `MaxRecordSizeInKiB` that is not ours is
refused. The three that are still ignored are harmless, and listed in the documents.

**Tests.** `tests/http/test_kinesis_safety.py`. **Cost.** One more call for a delete. A consumer that registers during that call does not stop it.
