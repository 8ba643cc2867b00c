# Batches in flight were called invalid

**Found by** reading the code. It has not been shown on real processes.

**Cause.** When a leader calls one batch invalid, or a look-up fails, the slot writer fails all of that topic's batches. Kafka's clients got `INVALID_RECORD`, which says that nothing was stored, for those in flight too.
The gateway checks batches first, so it takes a partition's id that a lost history has given to another stream.

**Fix.** Any batch that has been sent is answered as perhaps stored, as at a revocation.

**Cost.** That answer does not give the cause.

**Test.** `no_batch_that_has_been_sent_is_called_invalid`.
