# Kinesis readers got nothing from a slow store or link, and starved others

**Found by** a review of bfbccf96, with boto3.

- **A consumer of 32 archived shards got 3% of them in 70 s,** while the store sent five times all their bytes. Each read left its holder after 2 s, and its end threw the chunk out.
  A holder that serves from the store is now given 15 s. A subscription that it has served stays for a second, so that the chunk is there for the next request.
- **A record of 1 MB never crossed a link of 3 Mbit/s,** for the same 2 s. A fetch now lasts while a slow frame is arriving on its connection.
- **While the store was down, readers of history took all of a caller's room for answers,** and recent reads failed. A read of a released shard now takes room only once a holder has served its first record,
  and no read keeps room between tries.

**Tests.** `kinesis/src/pages/tests.rs`, and `test_readers_that_wait_for_the_store_hold_up_no_reader_of_recent_records`.

**Cost.** Each read of a released shard fetches its first record twice. A holder whose store hangs is left after 15 s, not 2 s.
A consumer that pauses for over a second between requests, on more shards than the caches hold, still has chunks fetched again.
