# A sick link doubled and reordered Kafka's records

**Found by** an independent test of [the work on sick links](../sick-links.md). librdkafka without idempotence stored 3 records twice, and once 192 out of order, when a node's link was narrowed to 100 kbit/s.

We played 12 s of such a link, in one direction or both, or of the loss of a node's large packets. Three such producers wrote to three or five real nodes, with a reshard every second. The load average was 50 to 130.

| faults that doubled or reordered a record | at 100 kbit/s | large packets lost |
|---|---|---|
| release 0.3 | 4 of 6 | 0 of 4 |
| before this fix | 8 of 12 | 4 of 6 |
| with 3 s of patience | 4 of 15 | 1 of 5 |
| with patience that grew with the sickness, and a memory of 30 s | 0 of 24 | 1 of 8 |
| with 15 s of patience | 0 of 12 | 2 of 12 |
| and with padding apart from the hello | not run | 0 of 36, of 8 s each |

| cause | fix |
|---|---|
| The node took its links for cut, and hung up on producers with batches unanswered. For lost large packets that was new | It tells a link that [limps](../../crates/node/src/health/limp.rs) from a cut one. It closes its port for both, but hangs up on such producers only after a cut |
| A batch timed out, and its retry took over 4 s to cross the narrow link behind newer batches. The node took it for given up, and let those pass | No batch is taken for given up while the node's links are sick, or for 30 s after |
| After two hang-ups, a node prompted the producer to ask who leads, which could move its slots with batches in flight. We found this by reading. It may explain the 192, which we could not repeat | Such a node does not prompt these producers |

| what failed | why |
|---|---|
| 3 s of silence make a sick link a cut one | TCP's pauses on a narrow link are longer |
| That, and three times as long as it has been sick | A node that lost large packets heard no peer for 5 s. The patience is now 15 s for any link that has been sick for half a second |
| Those 15 s alone | Such a node could hear nothing from the start. The likely cause is that a hello shared its packet with padding, so padding now waits for a later turn |
| Expect retries only while the links are sick | A client's connection stalled for up to 10 s after the link was mended |
| Keep every producer that a hang-up could harm | An independent test found that Java and kafka-python moved all the same, and then reordered. Sarama and franz-go still doubled, and idempotent Sarama waited up to 30 s. So only librdkafka is kept |

**Cost.** librdkafka without idempotence now waits out most of these faults, as it did in release 0.3 where that doubled nothing.
If a link is cut just after it was sick at either end, it leaves after 15 s, or after 3 s if that had only been slow.

**Tests.** `librdkafka_doubles_nothing_at_a_node_that_loses_large_packets` on real processes, `a_node_tells_the_loss_of_large_packets_from_a_cut`, `a_cut_is_never_taken_for_sick_links` and `a_retry_that_is_late_on_sick_links_is_still_expected`. The third cause has none.

## What is left

Other producers without idempotence are hung up on when large packets are lost, and can double what was in flight. In release 0.3 they waited for as long as the fault lasted.
A link that falls silent at once is a cut, and doubles what is in flight. Nodes can disagree about a narrow one, so a producer that asks twice can have a slot moved twice, and [overtake itself](a-frozen-node-stored-an-old-batch.md#what-is-left).
