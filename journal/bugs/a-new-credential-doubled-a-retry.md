# A new credential doubled an idempotent retry

**Found by** an independent check of the promises. Release 0.3.0 has it too.

**How it showed.** franz-go read its secret from a file at each connection, and the file got another credential. After its node was killed, 16 of 21,287 records were in the log twice, and every answer was "saved".

**Cause.** [A producer's row belongs to one credential](producer-ids-could-be-forged.md). Under the new one the retry seemed to skip numbers, so the producer raised its epoch and sent it as new.

**Fix.** A producer that has no row is compared with the rows of its id under other credentials. A batch with the very same records and timestamps gets `UNKNOWN_SERVER_ERROR`. The leader decides this, so it holds at every cluster version.

| option | verdict |
|---|---|
| Key rows by a credential's rights | Two writers of one topic could use up each other's numbers again |
| Go on from the other credential's row | A forged row would let a second batch overtake a lost first |
| Take the row over once a retry has matched it | Followers would have to know of that, and a producer with no retry gains nothing |
| **Refuse the copy** | Chosen. A forger would have to foresee the records and their timestamps |

**Left.** A producer whose very first batch has yet to commit is not recognised.

**Cost.** The retry fails, though it is stored.

**Test.** `test_a_retry_under_a_new_credential_is_not_stored_again`.

## Sarama

It stamps each try anew. So its batch also counts as a retry if it has the number and the first record of one in the other row.
Test: `test_saramas_restamped_retry_under_a_new_credential_is_not_stored_again`.

In a new epoch it can begin with a later record of that batch, of which the row has no mark. Under one credential, any such batch is refused on suspicion.
Between credentials that would let a forged row fail 16 batches of another's producer, so that case is open.

**Cost.** New records that equal the producer's first are refused too, while the other row has that batch. Each failure raises the epoch, so the next record has number 0 again, until the gateway has refused 16.
An independent test with Sarama 1.45 and 1.62 lost the answer to the second of 80 equal records. 16 sends failed, of which 15 were new and not stored. With the loss at the 31st record, only the retry failed.

**Both are fixed by `credential create --replaces`,** since the new credential then has the old one's rows. Only an administrator can say so, so nothing is forged.
Between unrelated credentials they stay limits. Tests: `test_saramas_equal_record_under_a_new_credential_is_stored` and `test_saramas_recut_retry_under_a_new_credential_is_stored_once`.

## Kinesis

The same test doubled an SDK's retry whose credential was refreshed between two attempts, since a receipt was a digest of the caller too.

**Fix.** From version 5 [the caller is left out](../../crates/kinesis/src/receipts.rs). Below that, nodes of release 0.3 would give other receipts, so the bug stays there.
A retry in a secured cluster first asks its shards for the receipts of the other form, until half an hour after its node's first call at version 5.

**Cost.** One more round trip for such a retry, and a shard that is down holds up its other records for a second. A retry that spans the switch is stored again if its first attempt is still on its way from another node, or its receipt has had to make way.

An independent test of that fix found that those other records could also fail, since the answers were awaited in order. They are now taken as they come: `test_a_shard_that_is_down_fails_no_other_shards_part_of_a_retry`.
Nothing was sent until every shard had answered, or 20 s had passed. So three retries with a timeout of 5 s stored none of the healthy shards' 60 records.
After a second, the records whose shards have answered now go, and the other shards are asked again meanwhile. No record goes ahead of an unanswered one of its key. A sound shard that takes over a second waits with one that is down.
To fail the silent shards' records after that second was rejected: in an ordinary failover the application would send them in a new call, and so twice.
Tests: `test_a_shard_that_is_down_holds_up_no_other_part_of_a_retry` and `no_record_goes_ahead_of_an_unanswered_one_of_its_key`.

**Tests.** `test_a_retry_with_a_new_credential_is_stored_once` and `test_a_retry_across_the_switch_of_versions_is_stored_once`.
