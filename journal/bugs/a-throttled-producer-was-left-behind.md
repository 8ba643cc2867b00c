# A throttled producer was left behind

**Found by** [the audit](../promise-checks.md#c5236875-seed-108938172), on a starved machine. In `paged-history`, 200 partitions rolled about every 2 s. One producer's records waited up to 9.6 s,
while producers that had just started waited 1.5 s. Nothing was lost, doubled or reordered.

## The cause

Readers see when each record was stored. Set beside the acks, that shows the wait to be in the producer: for most of ten seconds it had stored batches on their way back from one to three partitions,
and 300 to 800 records waiting. Acks took 0.1 to 0.4 s. So [its window](../one-congestion-window.md) was at its least, 2 kB. A late ack from an overloaded node cuts the window to what is in flight,
which for a light producer is next to nothing. A new producer starts with all of it. The paused leader had no part in it that we can see. Three things then went wrong.

1. **The least window held one batch.** It was meant for sixteen small ones. But batches grow with a backlog, so the pool served one partition in each round trip, and 200 took 200 round trips.
   Now sixteen queues may have a batch in flight whatever the window, up to 32 kB in all. [The window of queues](starved-clusters-stall.md) had that floor, and lost it when it became one of bytes.
2. **The window never grew while a node said that it was overloaded,** however quick its acks were. A node can say so for hours, because of others. Now an ack in time adds a quarter of its bytes,
   and a late one takes away all of them, as before. So the window settles where about one byte in five is late.
3. **A reshard cost records their place in the line.** They went to a new queue, at the back or wherever its slot had last stood. Once a lap took longer than a partition lived, a key's turn came only by luck.
   Now such a queue goes ahead of those whose records were submitted later. That is for one batch, so a backlog still takes turns with a light producer.

Only the time at which a queue sends has changed. Numbers, doubts and the holding of keys are as they were. A topic's slot writer has no such window.

## The tests

The longest wait, in seconds. The first four are in [`throttled.rs`](../../crates/client/tests/producer/throttled.rs), and where it nears the test's length of 20 or 30 s, it was still growing.

| | before | without 1 | without 2 | without 3 | now |
|---|---|---|---|---|---|
| `the_least_window_serves_several_partitions_at_a_time` | 18.2 | 18.2 | 2.4 | 2.4 | 2.4 |
| `a_window_opens_again_once_an_overloaded_node_answers_in_time` | 18.3 | 1.5 | 14.3 | 1.4 | 1.4 |
| `a_throttled_producer_keeps_up_with_partitions_that_roll_every_two_seconds` | 29.7 | 28.3 | 3.3 | 11.9 | 3.3 |
| `a_throttled_producer_that_hears_only_of_heirs_is_not_bounced_for_ever` | 29.7 | 29.1 | 9.7 | 29.7 | 9.7 |
| the simulator's `a_producer_keeps_up_with_many_rolling_partitions_on_nodes_that_run_in_snatches` | 8.9 | | | | 0.8 to 1.1 |

The simulator showed nothing while its nodes ran for 4 or 20 ms at a time, since several round trips then fit in one snatch. It does with 2 ms.
`paged-history` then passed with the same seed, and a longest wait of 0.9 s. That says little: the load average was 68, and had been over 100.
So did `delayed-syncs-busy` and `-large`, narrowly, with 4.7 and 4.9 s, and `overload-under-fire`: once each, on six cores and in memory, at a load average of 89. They had failed at 185 and over.

## What it cost

No format or protocol has changed. Overloaded nodes get more from each pool that they have throttled: sixteen batches or 32 kB, where it was about seven small ones or 2 kB. As before, the last batch may pass the limit.
The scenarios in `starving.rs` pass with their limits unchanged.

To see whether that brings back the collapse, `gateway-churn.toml --seed 7 --workers 18` was played once by c5236875 and once with the fix, at the same time, on three shared cores each.
That is far too few, and both failed, with waits of over two minutes and no wrong record. Other changes lie between the two, and their cores had other neighbours, so this shows only that nothing collapsed.

| | c5236875 | with the fix |
|---|---|---|
| saved a second, in its two phases | 23,000 and 45,800 | 30,900 and 66,600 |
| network bytes for each saved byte | 8.2 | 6.6 |
| the largest node, in MB | 200 | 207 |
| records unanswered at the end | 2.2 million | 184,000 |

Its cost on a quiet machine, and in `overload.toml`, was not measured.

## A second reading: the fix brought a collapse back

**A fixed 32 kB for each pool stalled a starved cluster.** In the simulator, gateways with one producer each offer 2,000 records a second to three nodes that take 20 µs over each byte.
Batches grow with the backlog, so every pool soon had sixteen times the bytes in flight, and could not be throttled below that. Records saved in 20 s, in thousands, on eight seeds (two for the last column):

| gateways, partitions | before the fix | with a fixed 32 kB | now |
|---|---|---|---|
| 8, 64 | 22 to 24 | 20 to 22, with elections on seven seeds | 22 to 23 |
| 20, 32 | 22 to 24 | 4 to 9, and under 100 a second at the end | 23 |
| 30, 64 | 12 to 16 | 2 to 4, likewise | 14 to 15 |

The first part of the fix did it: the collapse goes without that, and stays without the second. So the 32 kB are now an allowance that must be earned. It starts at 2 kB, grows by a quarter of what is acknowledged within half a second,
and is halved by each slower ack. `a_crowd_of_throttled_gateways_with_backlogs_does_not_stall_a_starved_cluster` is the middle row. The five tests above pass unchanged.
**The cost:** where every ack takes over half a second, a pool is back to one large batch in a round trip: `known_issue_acks_that_all_take_over_half_a_second_leave_one_partition_served_at_a_time`. None of this was run on real processes.

What else was tried:

- **Order, repeats and deadlines held.** `a_shut_window_changes_no_outcome_order_or_deadline` plays 1,000 storms with a shut window, splits, merges, loss and deadlines. The older storms never shut it with late acks.
- **Thin links are unchanged.** On ten seeds `overload_on_thin_links_only_slows_the_flood_down` fails on the ninth, at the same microsecond with and without the fix. That is the known issue of a light writer's 5 s.
- **A light producer that shares a throttled pool with a large backlog** waited 20 to 29 s while 64 or 200 partitions rolled. It waited longer before the fix, and [no longer does](#a-light-producer-beside-a-backlog).
- **Larger crowds stall with or without the fix:** 200 gateways of 32 producers on those nodes, or 20 with records of 1 kB at 1 µs a byte. That is [the limit of any least window](starved-clusters-stall.md#what-is-left).

**Another reader** found no fault in the allowance. Only a late ack halves it, and a timeout does not, while the crowd's test began with pools that had earned nothing. So each of the twenty now also saves 150 kB before the nodes are starved, which earns all of it:
`a_crowd_that_was_busy_before_does_not_stall_a_starved_cluster` meets the same limit. By reading, the allowance never falls below the least window, and decides only when a batch is sent, not its order or its outcome.

## A light producer beside a backlog

A backlog's batch fills a narrow window by itself, so the line moved by one queue in each round trip, and a light producer's queue waited for a batch of every partition.
Now queues with up to 1 kB to send go ahead of a larger one that would shut the window, as long as they leave the window open for it to follow. Only the order has changed, and only while the window is smaller than a frame. No limit has.

`a_light_producer_does_not_wait_for_a_large_batch_of_each_partition` has these cases. The longest wait, in seconds:

| | 64 partitions | rolling | 200 partitions | rolling |
|---|---|---|---|---|
| before | 15.9 | 29.7 | 24.0 | 26.0 |
| tried: batches of a sixteenth of the window, or 2 kB | 1.9 | 21.9 | 5.3 | 20.5 |
| tried: small queues have only half of the window | 0.7 | 9.1 | 1.4 | 16.3 |
| at first: they pass any larger one | 0.6 | 1.1 | 1.2 | 2.1 |
| now | 1.1 | 1.2 | 1.8 | 3.4 |

**The cost:** a throttled pool looks through up to 1,024 queues for each batch, and its window is full more often, since small batches now fill what a large one would have passed over.

**A second reader broke the first form.** Small queues passed any queue with over 1 kB, even one that would have left the window open. A producer with 300 small records a second then took fifteen of the sixteen places in each round trip.
Another with ten records of 1.1 or 4 kB a second waited 17.5 s among 64 partitions and 34.9 s among 200, where it had waited 1.4 and 3.3 s before the fix. Now only a batch that would shut the window is passed, and those waits are 1.4 and 3.3 s again.
The test is `small_records_do_not_crowd_out_larger_ones`. With records of 20 kB it still waits up to 8.4 s, and up to 14.3 s if nothing passes: that is [the narrow window's lap](#what-is-left).
The rule picks whose turn it is, and each queue still sends its own records in order.

## Hundreds of gateways: four attempts

With 200 gateways of 32 producers, the starved nodes save 441 records in ten seconds, and none in the next ten: `known_issue_hundreds_of_throttled_gateways_stall_a_starved_cluster`.
We tried batches of a sixteenth of the window (441 records), one batch in flight until the first ack and while acks are very late (665), a round trip between sends with longer patience for acks (461), and all of those together (682).
With each, nothing at all was saved in the second ten seconds. None was kept. The cure would have to hold back pools that have had no answer, and their probes and dials too, which is also what finds a dead node.
Since [a busy node says so](../a-busy-node-says-so.md), they save about 380 a second. The test asks for 700.

## What is left

- **While every ack is late, a pool sends sixteen batches in a round trip.** With more than about 300 queues in line, of many producers or partitions, a lap takes over 5 s:
  `known_issue_many_producers_share_a_window_that_every_ack_keeps_shut`. A stream of over 512 partitions that keep rolling halves that, since a bounce then names only heirs.
  The pool cannot tell whether it is the cause of the lateness, and without the throttle [a starved cluster saves nothing](starved-clusters-stall.md).
- **`cut-at-peak.toml`'s wait of 35 s** fits the second cause, for one or two of its 500 pools. Its report cannot show that, and it has since been run only [on a quiet machine](../promise-checks.md#4379d870-workloads-and-new-scenarios), where it passed.
- **Slow syncs on an overloaded node** make every ack late too, and shut the window though the disk needs more in flight. That may be why `overload-under-fire` loses a third of its rate on a starved machine. It was not traced, and is unchanged.
- **The backlog of `delayed-syncs-busy`** is [another matter](five-waits-that-had-no-test.md): its test still fails.

**Later:** [credit](../credit.md) replaced the allowance. The first of these is mended, and its test is now `many_producers_share_a_window_though_every_ack_is_late`.
