# One expired key stopped every stream of its nodes, and doubled their memory

**Found by** a review of bfbccf96. With 12 million keys in a partition, writes to another stream waited 8 to 21 s when the first few expired. With 186 MiB of keys, all three replicas went to 595 MiB under a limit of 512.

**Cause.** A sweep put every row that stays into a new table, hashing each key, on every replica at once and on the node's one loop.

**Fix.** The rows move down in place, and the index's places with them. No key is hashed, unless the index has become mostly empty and is made smaller.

**Test.** `keys_expire_and_the_others_keep_their_numbers`. [The table has since been rewritten.](../smaller-key-tables.md) A sweep hashes the keys again, in the same time and with no second copy.

**Cost, and what is left.** No format changes. A sweep is still one pass over the whole table in one entry, as it was even when no key expired. It takes 12 bytes for each run of rows that go.
