# KafkaJS committed a retry without a key twice

**Found by** an independent test of transactions.

**Cause.** After a lost answer it puts such records in other slots. Nothing looked for the first try, since a transactional batch has no room to name its request.

**Fix.** A slot keeps a mark of a transactional batch's first record. A new connection [asks every slot](../../crates/kafka/src/clients/kafkajs/respread.rs) for its latest batch in the open transaction, and fails a request that has that record in another batch. The producer then aborts.

**Tests.** `test_a_kafkajs_retry_without_a_key_is_committed_once`, and the one after it.

**Cost.** One more round for a connection's first request without keys. A transaction that repeats a record on purpose across a lost connection must be done again. The slot's leader must run this build.

## A first try that comes last

A request that shows signs of having been held now asks every slot again, and fails if another connection has stored its record. Its own connection's batches are left out, or a slow job could never repeat a record.
That costs a round for each such request. Test: `test_a_held_first_try_without_a_key_is_refused_once_its_retry_is_stored`.

## What is left

A first try that shows no such sign, is held after its own look, or whose retry is no longer its slot's latest batch. Outside transactions a turn fences it, but here the turn's field and row are taken by aborts.
