# The fleet's day through Kafka's clients

## The problem

Most fleets will come with Kafka's clients, but only native ones had ever run the day. So nothing had checked numbered readings, franz-go and hundreds of reshards together.

## What was built

`peers/day` uses the driver that times Kafka, and not `tidelog bench`. That has the better checker, but a Kafka client inside it would be our own, and the question is what a real one does.

- Gateways name each reading's predecessor, as [the manual](../docs/gateway.md) says. One saved reading in a hundred is sent again by another gateway, or `key_seq` would have nothing to do.
- A resend waits for its original's ack. Two gateways that race can each hold a batch behind the other's, which the topic ends by refusing one. That needs a gateway that splits batches, and is not covered.
- The driver had checked a value's body, and not the time and the step in its head. The body now follows from those too.
- A missing record only printed a word. It now fails the run. A replay from the start reads the sealed partitions, which consumers that keep up never touch.

With the topic's `--key-seq-header` left out, it failed within a second, at the first resend.

## The runs

Each is one run, of 5727d25c but for the last, with three groups of four consumers. Nodes and driver shared four cores of a busy machine, so the waits say nothing. **No reading was lost, doubled, changed or out of order.**

| nodes | gateways | peak, a second | seconds | readings | resends | reshards | |
|--:|--:|--:|--:|--:|--:|--:|---|
| 6 | 500 | 15,000 | 195 | 1,315,577 | 13,069 | 459 | the whole day |
| 5 | 500 | 8,000 | 63 | 219,286 | 2,177 | 434 | three nodes were killed in turn, for 6 s each |
| 3 | 48 | 60,000 | 63 | 1,651,762 | 16,734 | 480 | the cores were full, and acks took up to 1.9 s |
| 9 | 500 | 15,000 | 195 | 1,315,491 | 13,134 | 480 | the whole day, in a release build of ffb60e01 with the [quicker codec](what-the-generator-costs.md#trimmed-decimals) |

**The night was the surprise.** At 1,000 readings a second the six nodes took 2.5 to 3 cores, as much as at the peak. The driver's twelve consumers ask each broker every 10 ms, and every answer [confirms its slots' ends](bugs/a-slot-ended-before-saved-records.md) with a majority.
We infer that this is the cost, since [its profile](where-a-kafka-record-costs.md#each-miss-in-a-release-build) is flat. That build also [lacked LTO](what-the-generator-costs.md#the-build-was-the-gap).
