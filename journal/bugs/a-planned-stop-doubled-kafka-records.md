# A planned stop doubled the records of Kafka's producers

**Found by** a review: ten librdkafka producers on their defaults had 40 records doubled in six stops.

**Cause.** The node took Produce requests until it exited, and did not answer the last of them.

**Fix.** Once it has handed over, or a second before its time is up, it refuses new ones with `NOT_LEADER_OR_FOLLOWER`, and runs until those that it has begun are answered.

That was not enough. On a starved machine the audit still had 77 records doubled, some of them sent after the node had exited. The likely cause: librdkafka hangs up on a broker
that Metadata no longer lists, and sends again what it had in flight, and a node that is slow or has just restarted was left out. Now such a node leads nothing but
[stays listed](../../crates/kafka/src/brokers/departures.rs), except for clients that can repeat themselves without harm.

**Tests.** `test_a_node_that_is_told_to_stop_answers_every_write_that_it_stores` and `test_a_producer_without_an_id_is_not_made_to_hang_up_on_a_node`.

**Cost.** A stop takes one commit longer, and the whole 3 s if a write is waiting for a partition without a majority. That write is then in doubt, as after a kill.
A producer without an id waits for its answers from a slow or frozen node, where it might have left.

**A second reader** looked into a run that had 24 records out of order, and none doubled. Nine more stops, with librdkafka's log on, reordered one of 146,520, with no error and no retry.
The client had kept a stand-in from an earlier stop. At this one it asked who leads, and moved the slot back, between two healthy nodes. Its batch at the first was still waiting, probably for the
handover, and it went on at the second without waiting for the answer. Nothing in a batch without a producer id says what it follows, so no node can put that right. Idempotent producers are not affected.
`test_a_producer_without_an_id_keeps_its_order_when_its_slot_moves_to_another_node` is expected to fail.
The first test above failed if its client was held up for as long as the node lingers, since it gave up at a failed send with answers still unread. It now reads them.

**Why that has no fix.** The first batch is unread at node A, and the second reaches node B. B sees the same as when a new producer sends its first batch, while A is slow, frozen, or behind a slow link from the client.
If B stores it, nothing that A does later is right: to store the first reorders it, to refuse it has it sent again and reorders it too, and to drop it loses it. So B would have to hold every producer's first batch until it knew that
no node had an earlier one on its way, and no node can know what is still in the network. Fencing older connections only chooses the refusal. A refusal by B, as [KafkaJS gets](kafkajs-reused-its-numbers.md), shows nothing either:
librdkafka sends the second again without waiting for the first, and a batch behind it overtakes it. Never moving a slot would avoid it, but a node that stops must give its slots up, and no node knows whom a client has for leader now.

## A planned stop need not move a slot under a batch

**A second reader** tested that argument. It holds for a node that is slow or frozen without limit, and the expected failure stays. But at a planned stop we choose when clients learn of a move.
librdkafka's log showed three ways in which we chose badly, and [each is now avoided](../../crates/kafka/src/produce/plain/moves.rs):

| what happened | now |
|---|---|
| One refusal made the client move all its slots, while other refusals were on their way | A stopping node leaves such requests unanswered. Hung up on, the client puts them all back in order before it asks |
| It redialled the restarted node and sent its retry there, just before it was told to move | A restarted node greets nobody for a second |
| It moved back to the node that had stopped before, while its stand-in's last batch waited for a handover | A restarted node holds each connection's first such write for half a second |

Three clusters shared one core, with syncs of 20 ms, ten producers each and 36 stops in all. 18,896 of 450,000 records were out of order before, and 48 of 534,000 after, all at one stop. None was lost or doubled.
The tests are `test_a_node_that_is_told_to_stop_answers_every_write_that_it_stores`, which now allows no refusal, and `test_a_node_that_has_come_back_lets_its_stand_in_store_earlier_batches`.

**What failed on the way.** Without the second row 5,006 were still out of order, since the hold kept the retry waiting while the client moved.

**Cost.** Those waits. The hold lasts for connections made within eleven minutes of a restart, so a program that connects for each record is slow for that long. A stop that takes its whole 3 s keeps such producers waiting too.

**What is left.** A client that asks who leads for some other reason, between a node's leaving its peers and its hanging up: that was the 48. A stand-in that needs over half a second. And a move to a node that has joined, or was only slow.

**Another second reader** looked for a way to do without the timers, by switching each row on in turn. Five clusters shared one core, with syncs of 60 ms, and each had 60 stops and 410,000 records.

| rows | none | the first | the first two | all, but the hold only while another node is away | all |
|---|---|---|---|---|---|
| out of order | 7,323 | 10,203 | 6 | 14 | 0 |

With syncs of 20 ms, four cores and 45 stops, that was 32, 11, 25, 12 and 0. So the second row does most, and only the whole hold removed the rest. All three stay.
An idempotent producer or a consumer pays only the second, and only at that node. Neither timer brings a write near five seconds.
