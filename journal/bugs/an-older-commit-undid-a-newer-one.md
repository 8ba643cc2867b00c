# librdkafka's commit was undone by its own earlier one

**Found by** a review of bfbccf96. A consumer that had been handed a slot committed 11 to 15 without waiting. All succeeded, and the group's offset was 11.

**Cause.** Another connection had committed that slot under a later [ticket](../kafka-groups.md), so the first commit was refused with an error that clients retry.
The retry was taken to be the client's newest word. But librdkafka retries by itself, behind its later commits.

**Fix.** For librdkafka's commits that name no generation, the node takes the new ticket and tries again, with the commit's first place in the connection's order.
It does so when the commit's turn to be answered has come. Any later one that went under the old ticket is then made again too, before it is answered.
Other clients, and members, are refused as before: a member's ticket is only ever passed by its own later connection.

**Test.** `test_librdkafkas_commits_stay_in_order_when_it_takes_a_slot_from_a_younger_consumer`.

**Cost.** The refusal also showed that the client was still there. For these commits that now rests on its hang-up, as it already did for a connection's first.
So if a commit is held up, and the hang-up behind it is lost, it can undo a later connection's. A commit that times out is still retried by librdkafka, as in Kafka.

## A hang-up behind unread requests

**Found by** a tester of that fix, with one pause of a node. A consumer had sent it over 1,024 commits, hung up and committed 100,000 elsewhere. The node resumed, and the offset was 1,027. bfbccf96 did that less often.

**Cause.** A node reads only so many requests ahead, so it had not seen the hang-up. The first refusal dropped the ticket, and the next commit that was read took the newest.

**Fix.** A refused ticket is dropped only in its commit's turn, once the connection has had 20 ms to read on. If it is then still in the middle of a request, the node hangs up. That holds for every client.

**Test.** `test_commits_that_wait_unread_before_a_hang_up_do_not_undo_a_later_one`.

**Cost.** Such a refusal takes 20 ms more, and a client with a backlog must dial again. A connection's first commit still takes a ticket without that wait.

## The hang-up had librdkafka retry

**Found by** a tester of that fix, with no fault. The client was alive, so after the hang-up it retried 1,500 commits behind its acknowledged 100,000, and the offset was 1,499.

**Fix.** The node no longer hangs up. While requests wait unread it keeps the refused ticket, and answers. librdkafka gets `REBALANCE_IN_PROGRESS`, which it does not retry.
That makes room to read on, so the node comes to the hang-up of a client that has gone, or its answer has the connection reset. Only then is a new ticket taken.

**Test.** `test_librdkafkas_commit_behind_a_backlog_of_refused_ones_is_not_undone`.

**Cost.** The older commits of such a backlog fail, and say so.
