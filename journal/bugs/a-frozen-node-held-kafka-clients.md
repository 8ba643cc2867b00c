# A frozen node held Kafka's clients for a minute

**Found by** the audit, and at first written down as the protocol's limit. A review showed that librdkafka leaves such a node as soon as it asks another who leads.

**Fix.** For four seconds after it loses a peer, a node [refuses one batch or slot](../../crates/kafka/src/brokers/departures.rs) each half second with `NOT_LEADER_OR_FOLLOWER`,
to clients that had the peer as an entry node, until they ask. Producers without an id are not prompted: they would send again what the frozen node may have stored.

The first try prompted KafkaJS too, which then joined its group afresh and repeated records. The short day caught that. Requests in versions as old as its are now left alone.
It also refused a single batch, and two runs of the audit had acks without an offset. If that batch is a repeat, librdkafka takes the next ack for it. So the batches behind it are now refused too, and those acks have not come back.

**Test.** `test_idempotent_librdkafka_leaves_a_frozen_node_long_before_its_requests_time_out`.

**Cost.** A prompted batch waits for its client's backoff, which is 100 ms by default.

**What is left.** Java waits out the request that it has in flight. A client that is using no other node cannot be reached, nor one that sends nothing because it is about to raise its epoch.
And librdkafka's own pause before it redials a node
that keeps resetting its connections grew to 10 s, until [a later fix](librdkafka-paused-before-it-dialled.md).

## librdkafka's pause after resets

While it pauses, it asks another node who leads, about every second. So a node that is [asked the same for a second](../../crates/kafka/src/brokers/departures.rs), by a consumer or an idempotent producer, now says that it leads every slot itself.
With one node's connections reset for 20 s, the longest write fell from 7.8 s to 0.2 s. The test is `test_a_node_leads_every_slot_for_an_idempotent_producer_that_keeps_asking`.

**Cost.** Such a client uses one node until it next asks, which by default is five minutes. If that node freezes meanwhile, no other can prompt it. One that asks every second or two by habit keeps changing nodes.

**What is left.** A producer without an id is not moved. The node cannot see which leader it lacks, so it would take slots from sound ones too, and give all of them back later with no fault in sight. Each move
[can reorder records](a-planned-stop-doubled-kafka-records.md), which is worse than the wait. Listing the node under a new id moves slots just as much, and to drop that id later would double what was in flight.
Besides, KafkaJS sends an empty request and reports success when one address has two ids, as a test's proxy showed. On librdkafka's defaults, the audit's `kafka-reset-connections` passed two seeds of three,
and in the third only that producer was late, at 6.2 s. A client that writes to no other node is not known to be idempotent there, and waits too.

**A second reader** found that this had brought the first bug back. Twelve seconds after the resets had ended, a node was frozen, and six of eight idempotent producers stood still, since it was the only one that they used.
After a mere kill, one of eight did: librdkafka asks twice then too. So a node now prompts a client three seconds after it has taken all its slots, and takes none while one of the client's nodes is lost.
The same runs then waited at most 1.3 s at the freeze. The tests are `test_a_client_that_was_led_to_one_node_is_soon_made_to_ask_again` and `test_a_client_that_keeps_asking_about_a_lost_node_is_not_led_to_one`.
The cost is that a client gets stuck again while the resets last: its longest write was 2.8 s, and not 0.5. A freeze within those three seconds still holds it.

## Two waits that had no known cause

**A rolling upgrade** had a write wait 5.12 s in the audit. A run of the same seed that was kept had only the producer without an id late, by up to 9.4 s across faults, while native writes took 0.3.
Its log shows it dialling a node that was back only ten seconds after its last try. So it is the pause above, which restarts grow as resets do, and `resets_hold_librdkafka restarts` shows it.
A node could lead nothing for ten seconds after its return. That was not tried: in a quick round every node is that young, and nodes that disagreed about it would move slots to and fro, which reorders.

**On a thin link,** four runs of 27 waited 5.0 to 10.5 s, and a later one 16.4. That script's two producers share their keys, so most of librdkafka's batches are [refused](one-key-in-two-slots.md). After each refusal it raises its epoch,
and first sends nothing until every node has answered. So nobody could prompt it, while the thin node claimed keys for one batch after another. With keys of its own, the longest of 15 runs was 3.6 s.
With a frozen node, one such refusal holds it until its requests time out, until the change below.

**What failed.** A sound node hung up on an idempotent producer that had fallen silent at a loss, since that makes it ask who leads too. It was still held in four runs of ten, probably because it put its one question to the frozen node.
To prompt it again, a node would have to hang up on new connections, which may be those of a producer without an id. So that was not kept.

## The refusal waits, and not the client

Once the client knows of a refusal, nothing reaches it. But we choose when it knows. So before a node refuses idempotent librdkafka for good, it [dials the client's other nodes](../../crates/kafka/src/brokers/probes.rs), and waits until each has hung up, or for a second.
If one has been lost by then, the batch gets `NOT_LEADER_OR_FOLLOWER` instead, until the client has asked who leads, or for two seconds. It has left that node when the real refusal comes.

**Test.** `test_idempotent_librdkafka_leaves_a_frozen_node_though_it_has_just_had_records_refused` replaces the script that was expected to fail. Before, 728 records still waited after 45 s. The script passes too. A thin link was not tried again.

**Cost.** Each such refusal takes a round trip more, or up to 50 ms when they come often, and up to 3 s at a loss. Nodes get an empty connection for it, 20 a second from each other node at most.

**What is left.** A node that freezes in the moment between that dial and the client's last answer from it.

**A second reader** found one fault beside it, by reading: [a leader counted these refusals](a-batch-was-doubled-after-271-timeouts.md#only-a-refusal-that-was-heard-counts) as if they had been heard.
The test allows 45 s where the script allowed five, so CI shows that the client leaves the node, and not how soon. So the script is back, to be run by hand.
