# An SDK's retry after a quarter of an hour is stored again

**Found by** a review of the known issues. **It is open, and has no fix.** It takes a lost answer, and then a caller that is suspended or cut off for over 15 minutes before its next attempt.

**Cause.** A shard forgets a call's receipts after 15 to 30 minutes. A retry gives its attempt number and its call's random id, but not the time of the first attempt: its date and its `ttl` are its own.
So it is the same as the far commoner retry whose first attempt never arrived, which must be stored.

**Tried.** To refuse only the right ones, a shard must remember every call for good. The filter that keeps calls whose receipts have made way can do that in bounded memory, and misses none.
Filled without being aged, its 128 kB doubt 20% of other calls after 300,000, 83% after a million and 99% after two. A shard that takes ten calls a second has had a million in 28 hours, and hands them on to its children.
From then on most calls that meet a dead node would fail at every attempt, so one kill would stop writes that resume today. A larger filter, or a longer life, only moves the limit.
To keep quiet shards' receipts until they must make way would [take a busy one's room](../../docs/kinesis.md#which-promises-it-cannot-carry).

**Tests.** `known_issue_a_call_whose_receipt_has_expired_is_not_in_doubt`, and `most_other_calls_are_doubted_after_a_million` for the attempt.
