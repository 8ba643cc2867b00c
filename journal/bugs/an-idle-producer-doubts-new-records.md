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

## What is left

An independent test of that fix found that a node pushes no routes to a producer that has missed over 128 reshards. A record that is saved in an unchanged partition still counts as news, so the next goes to the expired one unasked.
With 140 reshards and a paused node, all 50 records ended as `unknown`, and none was stored. With 20, all were saved. No fix has been tried.
`test_known_issue_a_producer_that_has_missed_many_reshards_outlasts_a_pause` is expected to fail.

By reading, each frame also brings only one stream's routes, so a pool of several streams may have the same gap.
