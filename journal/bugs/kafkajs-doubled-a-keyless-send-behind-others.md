# KafkaJS doubled a send without keys behind other tasks' sends

**Found by** a tester of 00c2d403, and the audit. After one lost answer, a producer that tasks shared had 5 to 13 acknowledged records stored twice. Heartbeats that are always the same were a known issue.

**Cause.** A new connection asked the slots for their batches, and doubted only those that looked like the last request, or that a slot had displaced last, and none that the producer was seen to repeat.
KafkaJS often reconnects a second time before the retry is due, and by then the lost request was none of those.

**Fix.** Those three guesses are deleted. Only its slot's next number shows that a batch was heard, so every slot's latest batch is doubted, and all that are displaced.
A slot's answer now has 32 bits for the request, in place of 18 and a time, so that different records do not match by chance.

**Tests.** `test_a_retry_without_a_key_is_known_behind_other_tasks_sends_and_connections`, and `test_a_kafkajs_heartbeat_without_a_key_is_stored_once_though_its_answer_is_lost`, which was expected to fail.
The tester's script doubles nothing now.

**Cost.** Within two minutes of a reconnection, a send without keys fails once if it is equal to one that is still some slot's latest. So a planned stop fails one such heartbeat.

## What is left

KafkaJS keeps its id when it disconnects. So a producer that connects for each send has every repeat fail, as it did before. A tester saw 11 of 12. The same goes for a minute of keyed repeats to several topics.
A proxy that drops an answer and hangs up ends the connection just as such a client does, and the retry is the same bytes. To doubt only recent batches would double a retry after a long outage, and leave quick heartbeats failing.
`test_a_kafkajs_heartbeat_without_a_key_is_stored_though_it_connects_for_each` is expected to fail.

## A hang-up during a sync

**Found by** a later tester. On its defaults KafkaJS doubled a keyless record after one closed connection, if another task sent meanwhile: in 6 runs of 6 with 10 to 160 ms added to a sync, and in none of 10 without.
[Turns](a-late-first-try-doubled-a-keyless-record.md#turns) have ended that.
