# A late copy of a request passed for KafkaJS's retry, and its batch was stored twice

**Found by** the random search: seed 770000468 on `01cffc5d`, with no faults. A split came just before, but in another stream. The rule at fault is as old as [contests](kafkajs-reused-its-numbers.md#a-refusal-tells-the-twins-apart).

**Cause.** The request that follows a contest may take a stored batch's numbers, since its producer is waiting for the answer. Every copy of it had that right.

1. Batch A follows a contest and is stored. Its answer is lost.
2. After another contest, B takes A's numbers, and is acknowledged. Both have as many records.
3. A second copy of A's request arrives. It looks like A's retry, and takes the numbers back.
4. The producer goes on from B. The slot takes that to mean that A was acknowledged, and forgets it. A's real retry is stored again.

In the seed the network made the copy. A real node makes one whenever it sends a batch again for want of an answer.
It is kin to the known issue of a request that is given up after a refusal. But this one had reached the leader in time, so the check was right not to excuse it.

**Fix.** A batch says that it follows a contest. The leader [remembers such requests](../../crates/replica/src/slots/copies.rs) by the serial in their tags, which all copies share and a retry does not.
A second copy is judged as one that may have been given up: it is a repeat if it still has its numbers, and is contested if not.

**Tests.** `a_late_copy_of_a_request_that_followed_a_contest_does_not_get_its_batch_stored_twice`, and the seed on `01cffc5d` with the fix alone. No check was changed.

**Other ways.** To remember A though it seems acknowledged would drop a new record just like it. To have the leader insist on a contest of its own lets sends to several slots refuse each other.

**Cost.** One more bit in a batch, which older builds ignore. A leader keeps up to 1,024 such requests, or 32 kB. A retry through another node that happens to have the same serial is refused once more.

**What was left.** The leader kept them in memory alone, so the double was still possible at a new leader.

**A second reader** found no fault. The new bit was spare, a queue's serials go on for as long as it has its topic, and a repeat is noted too. The workspace's tests and `slot_retries` passed, with no real KafkaJS.
By reading, the child of a split or a merge counts as a new leader in what is left.

## The log now notes them

The leader's list is gone. An entry notes each accepted request that followed a contest, and the producer's row keeps the note, so later leaders, snapshots and children have it.
A repeat is noted too, in an entry of its own if need be, and its ack waits for that. A note raises the row's rank, so a child keeps it whichever piece comes last.
Only the latest batch's numbers can be taken, so a row drops its notes when its producer goes on to a later number.

**Tests.** `nor_does_a_late_copy_that_reaches_a_new_leader` was expected to fail before. `nor_does_a_late_copy_of_a_retry_that_was_a_repeat_and_so_stored_nothing` and `nor_does_one_that_reaches_a_child_whichever_piece_came_last` fail too without the notes.

**Cost.** Version 3 has one more kind of change in an entry, and one more field in the rows that have one. A note is 16 bytes. A row keeps 256, each of which takes a contest, a backoff and a lost answer under one number.

**A second reader** found no fault in the notes. One can only turn an answer into a contest, so it cannot make a new record pass for a retry. Only a row with checks takes one, and there is none before version 3.
`the_answers_do_not_depend_on_where_entries_end_and_none_is_for_anothers_record` plays 144 histories with late copies, each under one leader and under several that start from snapshots. It was run once with 1,728. All of `tests/kafka-clients` passed, with real KafkaJS.
