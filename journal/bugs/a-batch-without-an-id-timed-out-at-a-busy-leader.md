# A Kafka batch without an id timed out at a busy leader, and was overtaken

**How it showed.** On overloaded disks, with no fault, librdkafka without an id doubled and reordered records. It was first seen after [disks were paced](votes-queued-behind-records.md).

**Cause.** A slot's queue gave up each batch 8 s after it came, whatever the leader was saying. If the batch was in the log already, the client's retry doubled it.
If it was not, the next batch took its place, and the retry came behind that. The pace makes the second case likelier, since it refuses what was once queued for the disk.
But the mistake is older: in a flood of 60 s, release 0.2 stored 1,412 extra copies of 1,200 records, and 141 out of order.

**Fix.** Such a batch has *overtime* while its leader keeps answering, if only that it is busy. The queue numbers it, so the queue's own retries double and reorder nothing.
Overtime ends 2 s before the timeout that the request names, and at 28 s at most, since a client that hangs up sends everything again. It also ends when the leader has been silent for 6 s.
Answers that begin only after the 8 s do not count, so a node that was cut off or paused keeps no batch that its client has taken elsewhere.

**A second reading broke the first form,** in which each batch had its own overtime. A slot's batches without an id are joined and settled in order, whoever sent them.
So one from a client with a timeout of 10 s ended the overtime of those joined to it. Behind them it could not be given up, and had the queue stop and send everything again at each sweep.
Now they share the longest: `a_batch_without_overtime_neither_ends_anothers_nor_has_it_sent_again`.
A leader that is killed, frozen or cut off during the overtime doubles and reorders nothing: `a_batch_without_an_id_outwaits_the_loss_of_a_busy_leader`, on disks of 4 MB/s.
A third reader found no fault in the sharing, by reading only. No batch waits beyond its own deadline and the longest overtime, and one with an id gets none.

**Tests.** `a_batch_without_an_id_outwaits_a_busy_leader` is a scenario, and `a_batch_has_overtime_only_while_its_leader_keeps_answering` has the limits.
`tests/known-issues/stalls/busy_disks_hold_kafka_producers.py` is run by hand on real nodes. These are single runs, in which the native flood came from the command line:

| flood | before | after |
|---|---|---|
| 20 s, 400 records | 488 doubled, 1 out of order | none of either |
| 60 s, 1,200 records | 1,412 and 141 (release 0.2) | 665 and 49 |

The second reader ran the script as it stands. The short flood gave 113 and 7, then 171 and 6, without overtime, and none of either, twice, with it. The long one still put 23 out of order.

**Cost.** At a busy leader such a request can hold its connection's later answers, and its memory, for 28 s and not 8. The memory stays within its partition's share.
A client with a short timeout that shares a slot and a node with a patient one may hang up before it is answered.

**What was left,** and has [since been fixed](our-own-timeouts-doubled-kafka-records.md) for librdkafka and Java, but for the last:
- A wait that outlasts the overtime still doubles and reorders. The script showed that with `long`.
  To fail all of the slot's batches at once would not be enough: the client may send the first again, with newer records, before it has heard of the second.
  It would take a hang-up too, which doubles what the connection has under way for other slots. That was not tried.
- A partition that has no leader for 6 s gets no overtime. An earlier form of the scenario narrowed the disks to 0.5 MB/s at once, and failed that way.
  So did the first try at losing the leader, at 1 MB/s, where the election took over 6 s. It is now `a_batch_without_an_id_that_is_kept_outwaits_a_slow_failover`.
- The 28 s begin when a batch is queued. After a wait for room, or in its socket, its client may hang up first.
- A light Kafka producer still waits with the heavy ones, 22 s in the short flood. A leader tells callers apart by their connections, and a node's Kafka producers share one.
  Those without an id also share each slot's numbers, so none can go ahead of another.
