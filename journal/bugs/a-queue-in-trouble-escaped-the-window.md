# A queue in trouble escaped its pool's window

**Found by** the audit, in which some producers had nothing saved for a minute on slow syncs, and then by traces of the simulator.

**Cause.** After two refusals or late acks, a queue's bytes stop counting against the window, so that a dead partition holds up no other. But it could still send, and so sent its whole backlog: 830 kB in one trace, through a window of 83.
A refused queue also sent everything again at once. A fair queue sheds the largest, so it was refused again, while those that were being served went on with small batches.

**Fix,** all in [the queue](../../crates/client/src/machine/pool/queue.rs):

- One that has been refused, or that the window does not count, keeps to about 16 KiB in flight, and at least one record.
- What a leader has asked for again counts against the window, until its ack is late.
- Nothing new follows a refused batch until the leader has said where to go on.

| seeds that failed | before | the last two rules, and a shed caller keeps its place | all three rules |
|---|---|---|---|
| 96 producers on syncs of 300 ms | 10 of 10 | 9 of 10 | none of 10 |
| a flood of links of 2 Mbit/s | 8 of 20 | 6 of 20 | 8 of 20 |
| a death under 1,024 gateways | 3 of 6 | 4 of 6 | 2 of 6 |

To keep a shed caller's place added nothing, so it was left out.

**Cost.** After a refusal a backlog waits for one commit more. Release 0.3's producers behave as before.

**Tests.** `each_of_a_crowd_of_producers_gets_a_turn_on_slow_syncs` and `no_record_is_sent_behind_a_batch_that_met_a_full_queue` were expected failures. `a_queue_whose_acks_are_late_does_not_send_its_backlog_past_the_window` is new.

## What is left

**Thin links.** A new pool's window is twenty seconds of such a link, and it is sent before any ack can cut it. The entry node then refuses the light writer too, since the link's queue is full.
An attempt let small requests of partitions with no backlog into that queue. 13 seeds of 30 failed, where 12 had, so it was not kept.

**1,024 gateways.** The run that was traced had no refusal at all. The light gateway's batches waited in the leaders' queues until its own window was cut to 2 KiB, and its four partitions then took turns at that.
