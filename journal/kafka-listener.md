# The Kafka listener

## The problem

Most teams will not rewrite their gateways to try a new log. Slots give Kafka's clients a fixed number of partitions. What was left was
to speak the protocol so that clients on their defaults work, and so that none of them can harm a node.

Like [the Kinesis API](kinesis-api.md), the listener is a client of the cluster with its caller's rights. So it has no access rules of its own, and
a node without `--kafka` starts no thread for it. Its client is pinned to its own node, since Kafka's clients are spread already.

## Which broker leads

- **The real leader of each slot's partition.** It saves a hop. But every reshard and election would change the metadata, and a
  client of a large cluster would connect to every node.
- **One node for each client,** by a hash of its address and id. That was the plan. But the 2,000 clients of our own benchmark share
  both, and so do gateways behind one NAT. All would have loaded one node.
- **Whichever node was asked.** That spreads them. But leaders would move at each refresh, which can reorder a producer that is not idempotent.
- **Three nodes for each client,** by the same hash, each with a third of the slots. Chosen. When one fails, only its third moves.

**Three nodes lost KafkaJS's records.** The short day failed once, on two cores. When KafkaJS retries a send, it skips any broker that has answered already, even if slots have moved there
meanwhile, and reports success. With eight busy producers and nine kills, all eight went wrong. So a client whose Metadata request is as old as KafkaJS's gets one node. All eight were then exact.

The list of brokers comes from the node's own map and failure detector, so it needs no metadata group.

A node that was cut off first named the others as the leaders, and answered writes with `REQUEST_TIMED_OUT`. That did nothing: given that error, Java and librdkafka do not ask
who leads, and an empty fetch makes nobody ask. A third of the slots stood still for the whole of a 50 s cut. `NOT_LEADER_OR_FOLLOWER` would move them, but it tells a producer that its
batch was not stored, which is not known. So such a node now closes its port and hangs up, as a stopping one does. In the same test all three clients had caught up within 3 s. The audit then found that a reset of its links closed the port too, for a few milliseconds. So it closes only once the cut has lasted half a second, and they catch up within 4 s.

Idempotent librdkafka has five requests in flight to a broker, with one slot in each. At 4,000 records a second over 1,024 slots, in three runs on a busy machine:

| | median, ms | p99, ms |
|---|---|---|
| not idempotent | 9 to 16 | 16 to 30 |
| idempotent | 83 to 163 | 488 to 823 |
| idempotent, with each node listed as ten brokers | 13 to 14 | 27 to 32 |

The last is asked for by a suffix on `client.id`. It costs ten times the connections, and KafkaJS must not use it.

## Gaps in a producer's sequence

In an earlier measurement, librdkafka answered `OUT_OF_ORDER_SEQUENCE_NUMBER` by raising its epoch, and stored records twice in six runs of six. So a gap gets the
retriable `NOT_ENOUGH_REPLICAS`. That was not the whole answer. With two oversized records in flight, librdkafka raised its epoch by itself, left a hole
in the new one too, and retried the next record until it timed out.

- **Use up the refused batch's numbers.** Java splits a batch that is too large and sends it again with the same numbers. That would be taken for a repeat, and lost.
- **Give Kafka's error within the epoch of the refusal.** Tried. The hole was in the next epoch.
- **Give Kafka's error for 30 s after any of that producer's batches is refused.** Chosen. It needs a timer because the hole can last for several epochs, and nothing says when it has closed.

A key over 1 KiB first got `MESSAGE_TOO_LARGE`. Java split the batch and sent it again for as long as it lived. It now gets `INVALID_RECORD`.

## Memory

`kafka-protocol` allocates for as many elements as an array claims, if that many bytes remain. A topic's name takes two bytes on the wire and about seventy
in memory. The frame that it reads from now seems to end after 262,144 fields, and a request is charged for the fields that it had. That covers every request
without a decoder of our own for each.

Each consumer has a reader that reads ahead. We gave them buffers out of a budget, and thought that enough. Then 400 consumers that never read their answers took
**1,004 MiB**, because a node sends a whole record for any credit, and these were of 1 MiB. Charging every reader for the worst case would have allowed about fifty. Instead they count what they
do hold, and one that overdraws while all are over the limit drops its records and reads them again. The same attack now takes 294 MiB.

## Speed

`peers/suite tidelog-kafka` runs the same driver as `peers/suite kafka`. [Performance](../docs/performance.md) has the figures.

## What is left

- A client waits for a frozen node until its own request times out. Kafka's protocol has no way to tell it sooner.
- KafkaJS keeps dialling a dead coordinator until it crashes and restarts. Our test first demanded that no consumer repeat anything, and it failed that. It now allows one step back for each restart, and no further than a commit that was seen before the kill.
- franz-go does the same now and then: 6 times when 40 consumers lived through 12 kills, and 9 times with 60 and 15. It asks any broker or seed for its coordinator, and gives up if it picks the dead one twice.
  No live node is asked, so none can prevent it. Committing in `OnPartitionsLost` avoids the repeats.
- The listener's memory is limited for each credential, and is not part of `--memory`.
- There are no fetch sessions, and fetched batches are not compressed.
