# A late first try doubled a KafkaJS record without a key

**Found by** a tester of 48ea67ec. A node was frozen for 3 s with a request unread, and its connection was reset. The retry was stored in another slot, and when the node went on it stored the first try too.

**Cause.** Only a new connection asks the slots about earlier tries, and the first was not there yet. The old connection asked nothing, and its slot found the next number.

**Fix.** A node stores nothing of such a request if its client has hung up by the time that it is read.

**Test.** `test_a_request_without_keys_is_not_stored_once_its_client_has_gone`.

**Cost.** One more look at the socket for each request of a client that may be KafkaJS.

## Turns

**A later tester** doubled a record with one closed connection, on KafkaJS's defaults: another task's send had the new connection ask the slots before the first try had landed, and it asked only once.
To ask again, or to look for the hang-up later, would only have narrowed that.

**Fix.** The question now begins a [turn](../../crates/replica/src/slots/turns.rs) in every slot's log, and a slot stores records without keys only for the latest turn. So an earlier connection's try is either seen or refused, however late it is.
A connection that is refused so asks again. And since the question is committed, a deposed leader can no longer answer it. The hang-up is still watched for, now until the request is queued.

**Tests.** `test_a_first_try_without_a_key_may_land_between_another_tasks_send_and_its_retry`, `only_the_latest_turn_stores_anything_under_any_leader_and_in_a_child`, and
`test_a_kafkajs_record_without_a_key_is_stored_once_if_its_first_try_comes_last`, which was expected to fail. The tester's script doubled six records of six, and now none.

**Cost.** One commit in each of the topic's partitions when such a producer reconnects, and about 200 bytes for each slot, for a day. On a node whose memory for keys is full it must wait, as a new producer does.
Entries at version 3 have a new variant, and such a batch has its turn in place of its epoch.

An idempotent kafka-python 2.2 sends the same bytes as KafkaJS, but through three connections, which took the turn from each other for ever: 600 records took 22 s.
So a connection that has lost its turn three times takes no more. That client then has up to three retries on each (`test_a_client_that_only_looks_like_kafkajs_soon_writes_through_three_nodes_unhindered`). Its version 3 and aiokafka have none.

**A tester of turns** still doubled records with one freeze of 15 s, at a `requestTimeout` of 3 s. Several requests lay in the old socket. The first was refused, but the second had the connection ask again, and so took the turn back.
Now a request begins no turn if it came before the last one's answer, or within a second of a pause of its node. It goes on in the turn that its connection has, or is refused with an error that is retried.
The tests are `test_requests_that_a_stall_has_held_do_not_take_the_turn_back` and `test_nor_does_one_that_has_lain_in_a_frozen_node`.

## A connection's first turn

**Found by** a later tester. A connection begins its turn at its first request without a key for each topic. So one that had sent only keyed records took the turn with a request that had been held for 18 s, and 9 of 24 sends were doubled.

**Fix.** If that request comes a second after the connection's last, or its dial, and its records are not new, it begins the turn and is then refused with an error that is retried. The turn stores nothing until a request is sent after that answer,
and that one begins no other. So if the producer has moved meanwhile, its new connection has the later turn.

**Tests.** `test_nor_does_one_that_is_its_connections_first_without_a_key`, and the one that follows it.

**Cost.** One retry for each topic, on a later connection that has rested, if the records have old times or the producer's clock is half a second out. In 34 kills of a whole cluster a tester had one send run out of retries, probably for that.

## What is left

A proxy that holds the dial as well as the first try, until the producer has stored the retry and gone on from that, unless the hang-up comes right behind it. That is just what a new connection's repeat on purpose would be,
so every new connection with old times would have to be refused once. A producer that connects for each send would then have an error at each, with no fault. And KafkaJS doubles its pause at each retry, so writes would take twice as long to resume after a kill.
`test_a_first_try_without_a_key_is_not_stored_after_its_producer_has_gone_on_from_the_retry` is expected to fail. A connection of KafkaJS's that has lost its turn to three late tries has no turns, and is open to a fourth.
