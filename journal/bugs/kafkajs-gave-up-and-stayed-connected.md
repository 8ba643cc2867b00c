# KafkaJS gave requests up and stayed connected

**Found by** a tester of 4e9716c8. A link that dropped all packets for 35 s had a record without a key stored twice. Longer stalls doubled keyed ones.

**Cause.** At its `requestTimeout` KafkaJS sends its next try down the same connection, and ignores the answer to the last. The gateway took every answer on a living connection for heard:
an ack cleared a keyless request of suspicion, and an error let the next like batch be stored.

**Fix.** [A request that comes before the last is answered](../../crates/kafka/src/clients/kafkajs/stalls.rs) waits for that, and the connection then forgets what it knew. Those that a stall has held come close together,
so after a second of silence an answer that will be relied on waits 400 ms for the next, unless its records are new. If the stall holds the answer instead, the kernel ends the connection after 2.5 s.
The connection forgets too if a request takes back numbers that were acknowledged. The answer to either is not believed, since it is probably given up too: a second tester doubled a record so, with one pause of a node.
A client that goes on from an unanswered batch is not KafkaJS, and is left to pipeline.

**Tests.** `test_a_retry_without_a_key_is_known_behind_a_request_that_kafkajs_gave_up_on_the_same_connection`, `test_an_error_is_not_taken_for_heard_if_kafkajs_had_given_its_request_up`, `test_an_error_is_not_taken_for_heard_just_after_kafkajs_has_ignored_an_ack` and `a_socket_is_told_before_the_next_write`.

A third tester found that the request could be given up during that wait, and that on a thin link the next has not all come by its end. So the answer is also doubted if another request has begun to come, or if one with new times or the same follows within a second:
`test_a_retry_without_a_key_is_known_though_it_has_not_come_by_the_end_of_the_hold`.

**Cost.** Those 400 ms, for a producer that rests and then sends old records without keys. Such a producer loses its connection, and so may fail a send, in a stall of 2.5 s.

## What is left

A proxy that acknowledges the answers and holds them, while it passes requests on. The node then sees what it would if the answer was read and the same records were sent again a timeout later, as a heartbeat does.
So it does if `requestTimeout` is under 2.5 s and the stall ends before that, or if KafkaJS's own process is frozen for longer than that timeout while an answer comes.
`test_a_kafkajs_retry_without_a_key_is_stored_once_if_a_proxy_has_held_only_the_answer` is expected to fail.

**An attempt to take its choice of slot away failed.** Only the next number in the same slot tells that retry from a heartbeat. KafkaJS puts records without keys only in slots whose leader's id is not negative.
So all slots but one were given the leader -2, at the same address. Keyless records then kept their slot, but a send with several keys went to two brokers that it took for one: 4,368 acknowledged records were lost in 6,855 sends, and none without the change.
At two addresses it would [drop or repeat the part whose broker has moved](kafkajs-doubled-a-record-at-a-kill.md). To fail every like request instead would fail heartbeats with no fault. With keys, an error that was heard and one that was not leave it with the same numbers, so the same holds one try later.

### Answers that all come late

It takes neither a proxy nor a frozen client. At a load average of 292 on 32 cores, the audit found a send with keys stored twice, 12 s apart, which then failed as probably stored. Its `requestTimeout` was 1.5 s.
The real client does the same against one node that is paused across each try's timeout, with 2.5 s between tries. 9d3d730a and e15993a2 gave the same results, in one run each:

| tries that time out | the send | copies |
|---|---|---|
| 1 or 2 | fails as probably stored | 1 |
| 3 | succeeds | 2 |
| 4 | fails as probably stored | 2 |

The first try is stored. The second takes back its numbers, so its error is not taken for heard. The third's is, since no request follows within a second, and so the fourth passes for an equal reading.
A longer wait for the next request would only move the edge, since KafkaJS's backoff doubles up to 30 s.

**No rule can be right here.** Take two histories of one producer with one key, after a first try that was stored and timed out.

| | its application | each later request | each answer |
|---|---|---|---|
| A | sends one reading, which the library retries *n* times | has the same numbers, key and value, and a new time | is read after the timeout, and dropped |
| B | gives the first up, and sends *n* equal readings, at the times of A's retries | the same, since each failure takes the numbers back | is read in time |

The kernel acknowledges each answer in both, and KafkaJS sends nothing of its own after a timeout or after an error that it does not retry. So the node gets the same bytes at the same times, for any *n*.
It has three answers to the last request:

| answer | in A | in B |
|---|---|---|
| "stored already", as Apache Kafka says by the numbers alone | right | loses an acknowledged reading |
| store it | doubles the reading | right |
| "probably stored" | right | fails the send, and takes the numbers back, so that the next is the same again. A van that reports "parked" is refused for ever |

Only the third is never wrong, and it must end somewhere. Wherever it ends, an A with that many retries is doubled, and an idempotent KafkaJS retries without limit by default.
A later end would have healthy producers refused for longer after every lost answer, to help only those that time out again and again. So the end stays where it is, and this is a limit.
