# A light write was refused for the company that it kept

**How it showed.** When a node died while 256 gateways flooded four partitions on narrow disks, a light write waited over 5 s, on three seeds of six. [It had not been traced](five-seeds-that-waited.md).

**Cause.** A leader whose disk is behind refuses a request of over 16 kB once an allowance is waiting, and takes any smaller one. But an entry node with many clients joins their batches into one request.
So the light gateway's resend of under 2 kB was refused nine times in a row, with the heavy ones' batches, and never reached the queue in which it would have gone first.

**Fix.** Of such a request the lightest callers' batches are taken, up to 4 kB of records, and the rest are refused. All of one caller's batches in it go the same way. Nothing more is taken when memory or the partition's queue is full.

**Test.** `a_small_write_is_not_refused_with_a_large_fleets_batches` is the known issue's script. It fails on its first seed without the rule. With it, 31 seeds waited 3.5 s at most.

**What else was tried.**

| | the longest wait with 256 gateways |
|---|---|
| take every batch of under 16 kB | over 5 s on four seeds of six: the queue is then longer than the 1,024 batches that a leader looks through |
| spare 16 kB, not 4 | over 5 s on one seed of eleven |
| that, and look through 4,096 batches | 2.5 s on ten seeds. Not kept: it is four times the work, for each entry of an overloaded leader, and that was not measured on real nodes |
| that, and count what a caller has already been given | 4.8 s on ten seeds |

**Cost.** An overloaded leader reads and copies a request before it refuses most of it, and its queue can be 4 kB longer for each. That was not measured on real nodes.

**Left.** With 1,024 gateways a light write still waits over 5 s: `known_issue_a_death_in_a_large_fleets_flood_can_hold_a_small_write`. Each of the others is then given only about twice what the light one asks.

## A second reading

- **Order held.** A caller's later light batch can now be taken after its heavy one was refused. So could one that came in a small request, and its numbers show the gap. Only the leader's choice changed, and no message, so older peers see nothing new.
  `kafka_producers_keep_their_order_while_only_light_batches_are_taken` has 24 producers, with and without ids, whose requests time out, with a death and a split. It passed on twelve seeds.
- **Memory has the same bounds,** by reading: the node's budget is asked about the whole request first, and the partition's queue about the part that is taken.
- **Nothing collapsed.** These floods were simulated, with the first form of [the pool's rule](a-throttled-producer-was-left-behind.md#a-light-producer-beside-a-backlog). In 20 s of the flood, with no death, five seeds saved 39 to 41 MiB both with the rule and without it. With 1,024 gateways one seed saved 44 MiB either way.
- **Large records wait out such a flood, with the rule or without.** Of twenty of 20 kB, sent one a second, 2 to 10 were saved during it (3 to 7 without the rule), and the rest after it.
- **The light writer's margin is thin with 256 gateways.** Ten more seeds of the test passed. But in those five longer floods, with four more gateways, it waited 2.8 to 5.2 s (4.0 to 7.2 s without the rule).
- **On real processes,** at `455be6a9` and a load average of about 200, the audit's `overload` and `overload-by-many` passed. `overload-under-fire` failed its pace, with 6,223 of 7,680 records saved in 120 s and no gap or repeat.
  [Earlier builds on a loaded machine](../promise-checks.md) saved 6,218 to 6,380. Its records of 50 kB are too large to be spared, or to pass another queue.
  To compare them, that seed was then played once with this build and once with one from before these fixes, side by side. Both passed, in 88 and 99 s. The failure stands.

## A light Kafka producer: two attempts

A node's Kafka producers share one connection to the leaders, and one queue for each slot. For these attempts a simulated gateway had two idempotent producers on 64 slots, one heavy and one light, on disks of 3 MB/s. Two seeds each:

| | the light one's median wait | its longest | the heavy one's longest |
|---|---|---|---|
| as it is | 2.8 s | 24.7 s | 25.9 s |
| the leader takes each producer id for a caller, and refuses batches one by one | 0.6 s | 5.6 s | 24.2 s |
| each id also has its own queue in the gateway, with its own probes | 0.3 s | 3.3 s | 25.1 s |

The first still misses the limit, and its probes overtake the batches that they ask about. The second meets it, and broke no check on those seeds, but was not kept. Today a slot's batches from one gateway reach the log in the order in which they came.
Without that, a batch that has timed out could be stored after those that its application has since sent under a new id, which trades a wait for a wrong order. And a stalled gateway would probe once for each producer and slot, not once for each slot.
Neither helps a producer without an id beside a heavy one that has none, since they share the slot's numbers. The test is still `tests/known-issues/stalls/busy_disks_hold_kafka_producers.py waits`.
