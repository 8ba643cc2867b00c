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

**Left.** A client that stamps each try anew, as Sarama does, is not recognised. Nor is a producer whose very first batch has yet to commit.

**Cost.** The retry fails, though it is stored.

**Test.** `test_a_retry_under_a_new_credential_is_not_stored_again`.

## Kinesis

The same test doubled an SDK's retry whose credential was refreshed between two attempts, since a receipt is a digest of the caller too. That is open, and no fix has been tried.
To leave the caller out would mend it. But nodes of release 0.3 would then give other receipts, so it must wait for version 5, and a retry that spans the switch needs both.
