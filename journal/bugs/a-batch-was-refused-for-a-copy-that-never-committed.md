# A batch was refused as probably stored, for a copy that never committed

**Found by** the random search: seed 771000533, "batch 253 was saved, and is not in its slot".

**Cause.** A slot refuses a batch that begins an epoch and is just like one that it has. It judged by entries in flight too, and a refusal was sent at once.

1. The leader takes a batch, and its disk stalls. The batch times out, and its producer raises its epoch.
2. The retry comes through a new gateway, which cannot say that it has been sent before. It gets `MayBeStored`, for the copy in flight.
3. The leader is killed, and that copy never commits.

**Who heard what.** Nobody was told "saved". A Kafka client gets `UNKNOWN_SERVER_ERROR`, which it does not retry, so its application hears of a failure.
But [that error is said to mean](../../docs/kafka.md#which-promises-hold) that the records are probably stored, and `AppendError::MayBeStored` says that they are, unless they were made twice or lost in a forced seal or a restore.
An application that believed it, and so did not send them again, lost them. So the check was right.

**Fix.** That refusal waits until the entries in flight have committed, as a repeat's ack and a claim's refusal do. A leader that is deposed first says `Unavailable`, and the batch is sent again.
The refusals that follow a loss promise nothing about the log, and still go at once. A slot's other refusals reach a producer with an id as errors that do not say "stored".

**Tests.** `a_batch_is_not_refused_for_a_copy_that_never_commits` fails without the fix, with the seed's message. The seed passes: its trace is the same up to the refusal, and the batch is stored after the restart. No check was changed.
The scenario's first two drafts never reached the refusal. Their producer had several batches, and a leader judges no more while two entries are in flight.

**Cost.** The refusal comes up to one commit later, and a stuck partition gives a timeout in its place. No format changes. It has not been run with a real librdkafka.

**A second reader** found no fault, by reading and by searching. A later batch's `Gap` can now come first, but the writer settles a producer's batches in order, and only probes.
A batch that the writer has numbered itself takes `Behind` for "stored", and that goes at once. But it is one of at most five, which a slot remembers, and is sent again only after a probe, whose answer waits for the entries in flight.
