# A slot that moved doubled the batches without a producer id that had timed out

**How it showed.** A node comes back, and with it both a partition and its own share of a client's slots. The stand-in stored the batches that it had [kept through their timeouts](our-own-timeouts-doubled-kafka-records.md).
Their retries went to the node that was back, which stored them too.

**Cause.** A node sent a batch whose producer had been told that it failed, without knowing where the retry would go.

**Fix, in part.** Once all that a connection had in flight for a slot has failed, its batches there are [held](../../crates/kafka/src/produce/plain/keeping/mod.rs), if they have never been sent. Other connections' pass them.
Its next batch for the slot lifts the hold. If the connection ends, or none comes for as long as they are kept, they are dropped, and a retry is then queued in its place.
The producer has all those records back, and can send them anywhere in their order. No request waits for a hold, and it has no timer of its own.

With real librdkafka, one record in flight, a backoff of 3 s and the node back around its timeout, that record was doubled in 3 runs of 6 before, and in none of 6 after.

**Tests.** `test_a_batch_that_timed_out_unsent_is_not_stored_beside_its_retry_at_another_node[0]` fails without it. `test_a_producer_that_retries_only_once_it_has_all_its_answers_keeps_its_order` passes before and after.
`a_batch_is_held_only_while_no_other_waits_for_its_answer` has the rule, and `a_batch_that_is_held_lets_others_pass_and_is_sent_only_if_its_hold_is_lifted` the queue's part.

**Cost.** Held batches keep their share of the node's buffer for up to 36 s after a move. A connection has a map entry for each slot that it has lately written to.

## A wider hold, which was undone

The first fix also held the requests that still waited. It lifted the hold when the retries were back or a batch came 2 s later, and after 3 s of neither it gave those requests a timeout too.
Its own first try reordered records that were alike, in five runs of five, on a connection that was not being read. With that mended, runs with doubles fell from 7 of 7 to 1, and at the worst timing from 12 of 12 to 6.
But when the slot did move, the requests that it held went behind all that the new node had taken meanwhile. A second reader ran the three builds alike:

| real librdkafka, 50 records a second, its partition's only node down for 24 to 28 s | no hold | wide hold | as it is |
|---|---|---|---|
| it asks who leads every 0.3 s: runs with a wrong log, of 6 | 5 | 4 | 5 |
| records doubled in them | 559 | 45 | 935 |
| records whose first copy was behind a later record | 0 | 3,731 | 0 |
| `retries=1`, no move, and the application sends what fails afresh: failures | 396 | 797 | 395 |
| records doubled | 199 | 0 | 197 |

A run doubles either about 25 records or about 430, by which batch has just timed out. One such run is the difference between 559 and 935.

**The judgement: the old bug was not worse, so that part is undone.** It left about as many logs wrong, with several times as many records. A double from a producer without an id is what Kafka gives too, and a reader can drop it by its contents.
It also made writes wait up to 3.5 s more when nothing had moved.

**Why its reordering could not be removed.** Say that A has timed out, and B still waits at the old node. If that node stores both, A's retry at the new node is a double. If it stores only B, A comes behind it.
If it stores neither, B must be failed, and C may have gone to the new node by then. That node cannot know that it should refuse C: nothing in such a batch says what it follows.

`test_a_request_that_still_waits_is_not_held_for_later_ones_to_overtake_it` fails with the wide hold. The wide hold's own test is kept as `[5]` of the first test above, and is now expected to fail. The unit test of its early timeouts went with them.
With the hold as it is and no move, nothing was lost, doubled or reordered through outages of 18 to 30 s, in 10 runs of librdkafka on 8 slots and 6 of Java.

The audit's `kafka-stuck-partitions` had only its known finding in three runs, on a starved machine. With the wide hold, in one run, a write also waited over 5 s, for a cause that was not traced.
Its acks without an offset vary from run to run: 854 and 2,273 with no hold, 1,349 with the wide one, and 2,541 to 3,136 now. `safe-to-stop`, `kafka-kills-and-pauses` and `kafka-reset-connections` passed.
`kafka-planned-stops` (seed 8201) failed once: an idempotent producer, whose batches are never held, waited 5.01 s after a node's start. Three scenarios and a build shared five cores, at a load average of 172. That was not traced either.

## A reading of the narrow hold

**Held batches could shut other producers out of a partition that was well again.** One connection had 8 MB time out and sent no more. They filled the partition's share of the node's buffer, and another producer was refused there for 28 s.
Now batches are held only while the buffer is at most a quarter full, so what is held can never take anyone's share by itself. `test_batches_whose_retries_go_elsewhere_do_not_keep_other_producers_out` fails without that.
It costs the hold on a node that has more waiting, where a move doubles records as it did before.
A second reader found no fault in that, by reading: a hold that is skipped leaves the queue in its order, and no more than a quarter is ever held. Its test passed, and failed on an earlier build.

By reading, nothing else was found. A batch that is arriving is counted before it is queued, so it is never held, and one that is dropped is queued anew when it comes again.
The changed test is as strict: its old steps and its demand are kept as `[5]`, which is honestly expected to fail, and `[0]` demands the same log.

## What is left

- A node whose buffer is over a quarter full.
- A producer that has another request in flight for the slot, as a busy one always has. See above.
- Up to five batches that were on their way to the leader when it went. They are sent again, since the leader may have stored them and only a resend can find that out.
  If it has, no node can tell the retry at another node from a new record. If it has not, they could be held too, but they share their numbers with other connections' batches, which all have to wait.
  That was built: the record was then stored once, but another producer waited 26 s for a partition that was well again, where it had waited 4 ms. So it was withdrawn.
  `test_a_batch_that_timed_out_is_not_stored_beside_a_retry_that_the_node_cannot_know` shows it, and is still expected to fail.
- A slot that moves back within 4 s of the last timeout.
- A record that its application has sent afresh within 4 s.
