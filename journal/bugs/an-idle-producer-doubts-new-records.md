# An idle producer doubts new records

**Found by** an independent test of clients. Release 0.3.0 has it too.

**How it showed.** `produce` was idle until its last partition had expired, and its node was paused as it sent again. All 100 records ended as `unknown`, and none was stored.

**Cause.** It sent them by its old route. After the change of node they were in doubt, and nobody can say what an expired partition has taken.

**Fix.** A producer that has had no news for 10 s sends an empty batch first, and numbers nothing until a leader has answered it. One that has had news sooner has been pushed the routes of up to 128 reshards. No message is new, so it works with release 0.3's nodes.

| option | why not |
|---|---|
| Ask for all routes after a rest | The answer is far larger |
| Let the answer say how long ago the partition ended | It takes a new message, and a node that has just started does not know |
| Ask only after a rest as long as the retention | That can be shortened, and a purge or compaction can end a partition sooner |

**Cost.** One more round trip and empty batch after each rest of 10 s, unless the pool has just heard from that leader. So a van that has its own connection and sends less often pays that for each reading.

**Tests.** `a_rested_producer_puts_nothing_in_doubt_at_a_partition_that_has_expired` and `test_an_idle_producer_saves_what_it_sends_to_a_paused_node`.

## A producer that had missed too much

An independent test of that fix found that a node pushed no routes to a producer that had missed over 128 reshards. A record that was saved in an unchanged partition still counted as news, so the next went to the expired one unasked.
With 140 reshards and a paused node, all 50 records ended as `unknown`, and none was stored. With 20, all were saved.
A node also kept one stream for each connection, so of two streams whose acks shared a frame, one got no routes.

**Fix.** It keeps each stream. A producer that is too far behind is pushed the stream's epoch, with no routes. The pool keeps each stream's latest pushed epoch, and a producer that is below it asks first, as a rested one does.

| option | why not |
|---|---|
| Push all the routes | Thousands of seldom writers would each get hundreds, of which they use one |
| A new frame that says "doubt" | The pool would have to find whose batch it was for, and say when the doubt ends. The epoch does both |

**Tests.** `a_producer_that_has_missed_routes_puts_nothing_in_doubt_at_a_partition_that_has_expired` has both cases in the simulator. `test_a_producer_that_has_missed_many_reshards_outlasts_a_pause` has the first on real processes.
