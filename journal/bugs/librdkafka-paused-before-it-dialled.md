# librdkafka paused for up to 10 s before it dialled

**How it showed.** The audit's `safe-to-stop` and `kafka-reset-connections` kept missing five seconds, by the producer without an id. [Moving its slots](a-frozen-node-held-kafka-clients.md#librdkafkas-pause-after-resets) would reorder records.

**Cause,** now traced. Its log says `Delaying next reconnect by 9505ms` after resets, and 9999 after restarts. In its source the pause belongs to its handle for a broker. It doubles at each dial, and again if that fails,
so a second of a dead node nearly fills it. A new address does not end it, and a connection that succeeds does not. Only ten quiet seconds do, or a new handle. It drops the handle of a broker that Metadata leaves out.
We left dead nodes out for idempotent producers, and [never for the others](a-planned-stop-doubled-kafka-records.md), since it also hangs up and sends again what was in flight.

**Fix.** [A broker is left out](../../crates/kafka/src/brokers/redials.rs) whenever that can double nothing. No slot moves for it.

- A node that is down is dialled. If its machine refuses, its process has ended and nothing is in flight there. A frozen one stays listed.
- A node that is asked on a connection which replaces one that was reset leaves itself out, once. Its answer comes behind those of all earlier writes, and it begins no later one. The client's next question lists it again.
- The client asks any of its nodes, and only when something fails. So from the third dial in a row the node refuses a batch every 100 ms, for a second at most. [Order is kept](our-own-timeouts-doubled-kafka-records.md) behind those.

| longest write, at a load of about 180 on 32 cores | before | without the last rule | with it |
|---|---|---|---|
| one node's connections reset for 20 s | 9.5 s | 9.4 s | 0.4 to 2.1 s |
| 15 restarts | 4.9 s, with pauses of 10 s | 1.1 s | |

An idempotent producer that writes to no other node waited 9.8 s until the rules took it in too, and then 0.4 s.
Both of the audit's scenarios then passed three seeds without the last rule, and a fourth with it, with no write over 1.7 s.

**Rejected.** An id that changes with each start: a client that had dialled under the old one would hang up in mid-write when it heard. Leaving out every other node for a client that keeps asking: the node cannot see which one it lacks.

**Tests.** `test_its_pause_before_a_dial_does_not_outlast_a_node_that_has_ended` and `test_its_pause_before_a_dial_is_ended_after_a_reset_at_no_cost_to_its_records`. Both failed before.

**Cost.** One more dial after each reset, and a retry or a few for the records of that moment. An answer to Metadata can wait 100 ms while one of the client's nodes is frozen.

**What is left.** librdkafka before 2.11, which kcat often has: `resets_hold_kcat` is expected to fail. A connection that is closed in good order, as a proxy may do, is not taken for a reset.

## A second reader

Eighteen resets of an idle connection, each followed by a burst, doubled, lost and reordered nothing: plain, idempotent, with `acks=1` and gzip, and on one node. Only a connection on which librdkafka has written is shown fewer brokers, so consumers and other clients are not touched.
One plain run of fourteen on one node had five records twice. Probably the client wrote before it had noticed the reset, which loses the answer. Twelve of those, with its log on, did not show it, and the test here now waits until it has noticed.

**Prompts failed records that nothing else would have.** librdkafka does not count `NOT_LEADER_OR_FOLLOWER` among its retries, but the batches behind a prompt got `NOT_ENOUGH_REPLICAS`. With `retries=0`, 210 records failed, and 4,155 on one node, where prompts gain nothing.
They now get the refusal of the batch that they wait for, and prompts end once the client has asked. Both runs then had no failure.
`test_being_prompted_after_resets_costs_no_record_of_a_producer_that_makes_no_retries` failed before. It is also the first test in CI that needs a prompt. The scripts that measure five seconds stay out of CI, where a busy machine would fail them.

**Also left.** A producer with `acks=0` still waited 9.8 s, as before. It is never made to hang up, since that would lose records.
`test_known_issue_the_pause_of_a_producer_that_wants_no_acks_is_ended_after_a_reset` is expected to fail. It shows that the handle is kept, and so needs no clock.

## The five records that were doubled

It was the lost answer. That run had no record out of order, so each double was next to its original, as when a slot's first record after a reset is sent twice. Half of its resets were followed by a write at once.
Its reset shuts only the reading side, so a client that has not yet noticed still sends, and the node stores that. The same was played 300 times in each of two ways, on one node, with 58,000 records and about 2,300 refusals from prompts each:

| after the reset the application writes | doubled | failed in flight, by the client's log |
|---|---|---|
| at once | 29, in 6 resets, all from the first or second write after it | 33 |
| when the client has noticed | 0 | 0 |

**That has no fix.** A node cannot tell whether an answer was read before its connection ended. In one history it was not, and the batch comes again. In the other it was, and a producer with the same address and `client.id` sends the same reading in the same millisecond.
The node sees the same bytes in both, so to drop the retry would lose that record. `test_a_producer_without_an_id_is_stored_once_though_its_answer_is_lost` is expected to fail.
