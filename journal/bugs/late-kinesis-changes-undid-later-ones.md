# Late attempts at Kinesis's changes undid later ones

**Found by** a review of bfbccf96, and by going through [every call](../every-call-kinesis.md).

- **`UpdateShardCount`** planned afresh at each attempt, so a late one undid a later count or split. Now each attempt takes a numbered turn before each round and before its answer, under a nonce that the call's attempts share.
  None goes past a turn that has ended the call (`kinesis/src/operations/rescaling.rs`). One nonce for each reshard would not do, since a late attempt's plan has other reshards.
  `test_a_late_attempt_at_a_new_shard_count_leaves_a_later_one_alone` shows it.
- **A refusal that a node made by itself was not remembered.** A decrease to 48 hours was refused while the stream kept 24. The application raised that to 168, and a late attempt then cut it to 48, which deletes records.
  Splits, merges and tags that had been refused for want of the stream were made to one that came later. Each such refusal is now given to the metadata group under the call's nonce.
  `test_other_changes_that_were_refused_are_not_made_by_a_late_attempt` shows it.

Both tests fail at 4e9716c8.

**Cost.** One more change in the metadata group for each round and each refusal, and no new format. An `UpdateShardCount` that has nothing to do needs the right to administer too.
