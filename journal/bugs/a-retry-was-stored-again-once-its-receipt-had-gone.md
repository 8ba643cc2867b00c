# An SDK's retry was stored again once its receipt had made way

**Found by** a review of bfbccf96. It was also a known issue. At 10,000 records a second, a shard's receipts last 3 s, and a retry after that was stored again.
With 256 quiet shards on its node, a busy one kept only 1,370 receipts, though all of them took under 1% of their share.

**Cause.** "No receipt" was taken for "never stored". And a node's room was divided equally among all tables, however little they used.

**Fix.** Small tables leave their room to large ones. All receipts of a call now share their upper bits, and a row that makes way puts its call in a Bloom filter, for 15 to 30 minutes.
A retry says that it is one. If it has no receipt and the filter may have its call, it is not stored, and fails with `InternalFailure`.
A first attempt can also land after its retry, and it must not fail by chance. So the calls that a retry has stored are kept exactly, and only for those is a first attempt judged so too.
Both are in snapshots, and go to a child with its last piece. A retry whose ack was lost is called saved only if its receipt is found, since that ack may have been the refusal.

**Tests.** `test_no_attempt_is_stored_twice_once_its_receipt_has_made_way`, `a_retry_whose_receipt_has_made_way_is_not_stored` and `quiet_tables_leave_their_room_to_a_busy_one`.

**Cost.** Some retries fail that were never stored: one in 50 after 100,000 calls to a shard in 15 minutes, and most after a million. A busy shard's filters take up to 256 KiB, in memory, in each snapshot and in each last piece.
Version 3 has two new kinds of row among its receipts. Receipts are worked out in a new way, so a retry does not find one that bfbccf96 made.

**Also.** A leader's tables of what is in flight stayed as large as the largest batch had made them, and nothing weighed them. They now shrink.

**Left.** A forced seal or a restore still forgets all receipts, and leaves no doubt behind.
