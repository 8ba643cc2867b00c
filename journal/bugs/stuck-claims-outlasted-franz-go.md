# A request's claims outlasted franz-go, which doubled its records

**Found by** a tester of 207af5da. franz-go without an id placed new keys itself, in a topic of 24 slots that native producers write. A partition had no majority for 30 s, and about 100 of 4,000 acknowledged records were stored twice.

**Cause.** A request's batches wait for their claims one after another: 8 s for the first, and a second for each of the others. So franz-go hung up after its 20 s. What the connection knew of its queued batches went with it, and the retry was stored as new.

**Fix.** A request has 8 s for all its claims, or 18 s if it names a timeout of 30 s. After that its batches share two more, so that those of sound partitions still get through.

**Test.** `test_a_request_is_answered_before_franz_go_hangs_up_however_many_claims_are_stuck`. The tester's script doubles nothing now.

**Cost.** In a request for hundreds of slots, a new key behind a stuck one has only milliseconds for its claim, and may be retried. So may new keys on slow disks: with 8 s for every client, a tester saw hundreds of retries by Java, which kept its order.
