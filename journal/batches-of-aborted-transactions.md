# Telling a late batch of an aborted transaction from the next one's

A batch names its producer, epoch and numbers, and not its transaction. librdkafka, KafkaJS and an older Sarama abort with batches unanswered, and keep their epoch. Kafka's first protocol has the same hole, and its second closes it only for clients that take a new epoch at each end.

So a slot [goes by signs of a delay](bugs/one-abort-failed-later-transactions.md). They err both ways: a batch that is given up within 3 s can pass, and a job that sets old timestamps is refused after a rest.

## Why no proof spares every client

Take a connection that has been quiet since before an abort, and then brings one batch with the next numbers. In one history a proxy has held that batch and its hang-up. In the other the producer has just sent it.
The node has seen the same bytes at the same times, and a proxy acknowledges for its client. So it can learn more only by making the producer do something, or by waiting for what it does next.

| proof | whom it hurts |
|---|---|
| Refuse each slot's first batch after an abort, and store its retry | It was built. With no fault, librdkafka's next abort hung, and Sarama 1.45 failed 15 transactions of 18 |
| Hang up at each abort, so that the next batch follows a greeting | A batch that meets the hang-up is retried, which is the first row again. Sarama finds a closed connection only by sending one |
| Answer the abort so that the producer begins an epoch | Only librdkafka does. KafkaJS's producer would be dead |
| Have the socket acknowledge a byte | It proves nothing behind a proxy, nor for KafkaJS, which stays connected |
| Store the batch, and fail the transaction if the slot's next batch comes through another connection | It is sound, since a producer adds a slot only to write there, and has left the late batch's connection. But one ordinary fault then fails a sound transaction that follows an abort, and a row must note that its batch is unproved |

The last is the one to build if a failed transaction comes to be thought cheaper than the hole. Only the first row was run. The others are from the clients' sources.

## One more sign

A client waits for the answer to its `ApiVersions`, so a batch is no older than its connection if that has asked. A job that starts afresh with old timestamps is therefore no longer refused for its predecessor's abort.
The test is `test_a_new_producer_with_old_timestamps_is_not_refused_for_an_earlier_abort`. A connection under 3 s old now has the same hole as a busy one.

The refusal after a rest stays. Without it, one cut would commit aborted records of such a job, which is worse than a failed or hung transaction.
librdkafka hangs at any retriable error that comes just after its abort has purged its queues, so no other code would help.

## An epoch for librdkafka

The table's third row had been dismissed because it helps one library. But that library is under most clients outside Java, and it is the one that hangs at a refusal. So it is now built.
The gateway carries the abort out, and answers `UNKNOWN_PRODUCER_ID`. `rd_kafka_txn_handle_EndTxn` then asks for an epoch, and reports success once it has one.
That function and `rd_kafka_txn_idemp_state_change` are the same text in all 29 tagged releases from 2.0.0 to 2.16.0, and on the main branch. None from 1.4.0 to 1.9.2 has that branch, so those keep the signs of a delay.

The version must be librdkafka's own. Python's and JavaScript's wrappers give theirs first, and then `rdkafka-2.3.0`. Go's and .NET's give only librdkafka's. Any other name without that mark counts as old, which costs only the signs.

Two things were not in the plan, and came from reading what a new epoch costs here:

| problem | what was done |
|---|---|
| Each start took a fresh producer id in case it needed one, and so waited for the metadata group, for a second if that was down. Every abort would have | A node takes one only for a new transactional id, or one whose epochs have run out. A start that finds that it needs one after all is told to wait |
| An abort whose transaction's first request was lost used to succeed if the transaction before had aborted too. A new epoch has no earlier transaction, so it would have been fatal | The gateway asks whether this epoch has a commit that the abort could be meant for. If not, the abort succeeds |

An abort after a commit is refused as before, since librdkafka would report success and its application would write the records again.
After a move of the folders, a producer's abort is still carried out, but it now hears in that call that it is fenced, and not in its next.

With a real librdkafka behind a proxy that holds its batch until the next transaction writes, the earlier build stored the held batch, and that sound transaction failed. Now the held batch gets `INVALID_PRODUCER_EPOCH`.
The tests are in `test_epochs_at_aborts.py`, and ran with librdkafka 2.0.2 and 2.16. `LONG=1` adds 32,768 aborts, which use up a producer id's epochs. That passed in 15 minutes on a busy machine.
