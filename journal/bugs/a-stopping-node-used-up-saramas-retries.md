# A stopping node used up Sarama's retries

**Found by** two testers. With syncs of 0.1 s, about one planned stop in six failed some of Sarama's records. So did one at which it had to dial a node that was waiting for Java. None of them was stored.

**Cause.** The others name a stopping node until it has ended, and Sarama has three retries, 0.1 s apart. The node refused writes at once while its last ones ended, and had closed its port at the signal.

**Fix.** A refusal waits until the node's loop has ended, which is when the others see it go. The port stays open for as long as the node waits for Java. Java alone is turned away there, before its first answer, since there would be no time to have it pause.

**Tests.** `test_a_node_that_stops_refuses_a_write_only_once_the_others_can_see_it_go`, and `test_a_node_that_waits_for_java_is_not_named_while_its_port_is_closed`, which was expected to fail.
The tester's script had no record fail in its two forms, in about 30 stops.

**Cost.** A refusal can come a second later.

At first the port stayed open while any write was under way. On a starved machine `five-clients-stops` then failed three of franz-go's records, since it does not retry if it is hung up on before its first answer.
So an ordinary stop closes the port at once, as before. That can still happen to one that dials in the last moment of a wait for Java.

## A stale request on a stopping node

**Found by** reading. A request that had lain through a long pause counted as stale only if its node was not stopping. So there it could still delete a topic, or store Java's records a second time.
Staleness now comes first: `a_request_that_has_lain_through_a_pause_is_stale_on_a_stopping_node_too`.

## The other nodes refused it too

**Found by** a later tester, who still had a record fail with `NOT_LEADER_OR_FOLLOWER` at 3 stops of 72, with syncs of 0.1 s.

**Cause.** From reading. For four seconds the other nodes [prompted it](a-frozen-node-held-kafka-clients.md) every half second, unless it happened to ask on that connection. Each prompt took a retry from a batch and from the records behind it.
It gains nothing by them, since it moves only the slot that was refused.

**Fix.** Its batches are not refused for that. **Test.** `test_sarama_is_not_prompted_when_a_node_stops`. The tester's load had 20 records fail in 97 stops before, and none in 98 after.

## The port closes last

A dial during a slow handover still found the node named and its port closed. Keeping the port open had failed franz-go's records, as above.
Its source shows why: only an *orderly* close before the first answer is final (`ErrFirstReadEOF`). A reset is retried.

**Fix.** The port stays open through every stop, and until 50 ms after the node's links have closed. Refusals are held for as long. A connection that is accepted during a stop ends with a reset.
That replaces the rule which kept the port open only for Java. Asking each peer whether it still names the node was not tried: they see a closed link at once, and Sarama's retries span 300 ms.

**Tests.** `test_nor_is_a_node_that_is_slow_to_end_for_another_reason_named_while_its_port_is_closed`, which was expected to fail, and `test_a_client_that_is_let_in_during_a_stop_is_reset_at_its_end`.

**Cost.** A stop takes 30 ms longer. A kafka-python without an id that first dials after the node has stopped taking writes is not paused, so its first batches can be swapped when it is hung up on.
