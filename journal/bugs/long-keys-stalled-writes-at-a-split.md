# With long keys, a split held writes for over 10 s

**Found by** a review of bfbccf96. 200 keys of 1,000 bytes took 6,000 records a second, on syncs of 100 ms. At a split, records waited 11 to 15 s.

**Cause.** A key's row was sent to the children once for every record. And each change was reckoned at 32 bytes, so the brake came on only when 17 MB were waiting.

**Fix.** [A piece](../../crates/replica/src/reshard/state_transfer.rs) has each row once, and changes are reckoned at the table's mean row. A table that fits in one piece never lacks more than its size.
To cap every table so was tried first. It hid a merge's progress, and four scenarios rolled theirs back.

**Test.** `a_few_busy_keys_do_not_slow_writes_at_a_split`.
