# A slot that moved doubled the batches without a producer id that had timed out

**How it showed.** A node comes back, and with it both a partition and its own share of a client's slots. The stand-in stored the batches that it had [kept through their timeouts](our-own-timeouts-doubled-kafka-records.md).
Their retries went to the node that was back, which stored them too.

**Cause.** A node sent a batch whose producer had been told that it failed, without knowing where the retry would go.

**Fix, in part.** After a timeout for want of a leader, that connection's batches for the slot are [held](../../crates/kafka/src/keeping/mod.rs), if they have never been sent. Other connections' pass them.

- The hold is lifted when the retries are back, or when a batch for the slot comes 2 s later, which shows that the slot is still here.
- If neither has happened in 3 s, and only the hold is in the way, the slot's other requests get a timeout too. A client that had no room for its retry now has. They all stay held, in their order, and are known when they come.
- If the connection ends, or none comes for as long as they are kept, they are dropped. A retry of a record that was dropped is queued in its place in its batch.

So nothing is dropped on a guess that the slot has moved. A busy leader starts no hold, since its timeouts never end, and the queue would go no faster than their retries.

| real librdkafka, 50 records a second, its partition's only node down for 24 to 28 s | before | after |
|---|---|---|
| it asks who leads every 2 s or 0.3 s: runs with doubles, of 7 | 7, with 529 records | 1, with 9 |
| every 0.3 s, and the node is back while the first batches are being retried: of 12 | 12, with 675 | 6, with 107 |
| `retries=1`, and the application sends what fails afresh: records doubled | 199 | 0 |

**Tests.** `test_a_batch_that_timed_out_unsent_is_not_stored_beside_its_retry_at_another_node` fails without it. `test_a_producer_that_retries_only_once_it_has_all_its_answers_keeps_its_order` passes before and after.
`a_batch_that_is_held_lets_others_pass_and_is_sent_only_if_its_hold_is_lifted` has the queue's part.

**What failed on the way.** The first try gave the early timeouts on a connection that was not being read, behind 1,024 requests. Records that were just like those then passed for their retries, and came out of order, in five runs of five.
Such a connection's hold is now lifted instead: `a_hold_fails_no_request_while_retries_may_wait_to_be_read`.

**Cost.** When the partition is back, that producer's writes wait for its retries, up to a second, or 3.5 s if they do not come. With `retries=1`, twice as many records failed in that run.
**When the slot does move, more records are out of order:** those that wait at the old node go behind the new node's, about 1,100 where 20 to 400 were doubled. Ten of the twelve runs had that. It was kept since [a move reorders anyway](a-planned-stop-doubled-kafka-records.md), and a double changes a sum.
Held batches keep their share of the node's buffer for up to 36 s after a move.

## What is left

- Up to five batches that were on their way to the leader when it went. All 107 above were those. They are sent again, since the leader may have stored them and only a resend can find that out.
  If it has, no node can tell the retry at another node from a new record. If it has not, they could be held too, but they share their numbers with other connections' batches, which would all have to wait. That was not built.
  `test_a_batch_that_timed_out_is_not_stored_beside_a_retry_that_the_node_cannot_know` shows it, and is still expected to fail.
- A move that cannot be seen: the connection is not being read, the slot moves back within 4 s of the last timeout, or the timeout was at a leader that was only busy.
- A record that its application has sent afresh, if the partition is back within 4 s.
