# A stored batch was failed after a forced seal

**Found by** the search, seed 219. A Kafka producer without an id was told that its batch was out of order, though it was stored.

**Cause.** A slot remembers where a producer's last five batches are, by steps of 32 bits. A forced seal or a restore makes offsets jump by more. A batch from before the
jump, whose ack was lost both before and after later ones were stored, was no longer found. Only producers with an issued id have the count that shows such a batch to be stored.

**Fix.** The writer numbers such batches itself, and none passes one that it has not given up. So it takes `Behind` for "stored, at an unknown offset". Kafka's
clients get `DUPLICATE_SEQUENCE_NUMBER`, as idempotent ones do there.

**Test.** `a_batch_without_an_id_is_not_failed_when_later_ones_follow_a_forced_seal`. The simulator's producer accepts that answer only once a seal has been forced. **Cost.** That ack has no offset.

**A second reader** looked, by reading, for a lost batch that this calls stored. A slot lets only a producer's oldest unsettled batch jump, so none that is still awaited can be passed.
