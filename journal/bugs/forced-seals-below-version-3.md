# Forced seals below version 3 dropped and doubled records

**Found by** a tester, on a cluster that had been restarted with this release and not yet upgraded.

**How it showed.** Two nodes finished a roll while cut off, saved a record in the child, and died. A forced seal rolled that back. When they returned they deleted the only copies, if the stream had a retention.

**Cause.** A map of version 2 does not name the children that it has dropped, so one looked like a partition that had expired.

**Fix.** Partitions expire after their ancestors. So one that is gone, while the map has an earlier one with its hashes that was sealed by force, has not expired, and its records are set aside.

**Test.** `below_version_3_a_node_that_returns_with_a_dropped_child_sets_its_records_aside`.

**Cost.** None. No format has changed.

## What is left

- A node that returns only after that parent has expired, or has gone into a page, still deletes them.
- The partition that follows such a seal has no keys' numbers. So a numbered record in doubt was stored twice, and so was an idempotent Kafka producer's retry, while the command promised `unknown`. It now says what will happen.
  No node can mend that at version 2: a replica of release 0.2 may apply the same log, and takes over no table. A client could give up such records, but gets the same answer when a partition has merely expired, where its resend is right.
  Left to try: let `upgrade` do without nodes that are named as lost. `known_issue_below_version_3_a_resend_is_stored_again_after_a_forced_seal` shows it.

## A restore, and a new epoch

The same tester salvaged and restored a cluster of version 2 under an idempotent librdkafka. In 2 of about 30 runs, a record was at the end of the salvaged log and again after the jump. No script repeats it, so the cause is from reading.
In the run that was kept, six other records had failed as "may be stored", upon which librdkafka raises its epoch and sends all that is unanswered again from zero. A slot knows such a batch by its contents, and rows from version 2 have none.

To doubt an epoch's first batch whenever the row has only numbers would stop that producer for good: each failure raises the epoch again, and only a stored batch changes the row.

**Fix.** A salvage [works the contents out](../../crates/replica/src/slots/old_batches.rs) from the last 16 MiB of each open log, and sets them aside in the row. Within its epoch a batch is still known by its numbers, so no retry that passed before can fail.

**Test.** `a_salvaged_batch_of_version_2_is_known_under_a_later_epoch`.

**Cost.** Such a batch fails as "may be stored", as it does from version 3 on.

**What is left.** An upgrade in place passes the rows on as they are. Its replicas start from different snapshots, so to work contents out as they apply entries would give them different states. `known_issue_a_batch_from_below_version_3_is_not_known_under_a_later_epoch` shows the rule's part.
