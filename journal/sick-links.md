# Sick links

A link that is narrow, lossy or drops large packets carries pings, so it is found late, and by each peer at another time. We played such faults on three and five real nodes, 12 s each and 6 s apart, with a reshard every second.
Native producers, librdkafka with and without idempotence, a native reader and a Kafka consumer ran beside them. The machine's load average was 50 to 130, so the times are rough.

## What was wrong

| cause | change | bug |
|---|---|---|
| A stalled connection was replaced at once, so its peer was down for a millisecond | A connection that follows a silent one counts only once it has carried 9 kB both ways | [large packets](bugs/a-leader-that-lost-large-packets-kept-its-leads.md) |
| Quiet links were found out one by one, as work moved to them | A node with one sick link sends padded pings on its others | the same |
| A queue was measured by an echo that stood at its end | It is measured by the frames that come meanwhile | [a trickle](bugs/a-trickling-leader-was-replaced-late.md) |
| A sick node heard that it lagged through the queue that made it lag | It is told on the control connection | the same |
| A node that had recovered kept the only place in quarantine | It gives way to the next sick node | [a second fault](bugs/a-recovered-node-kept-its-place-in-quarantine.md) |
| A sick node found all its peers slow, and so named itself to clients | It holds no lag against peers while it lags itself | the same |
| Nothing made a Kafka client leave | The node hangs up on those that can bear it | [Kafka's clients](bugs/kafka-clients-stayed-with-a-choked-node.md) |

None changes a format. Padding is a list of verdicts on its own receiver, which every release ignores. Release 0.3 does not answer it with padding, so beside such a node only one direction is tried.

## Options

| option | |
|---|---|
| Keep a stalled peer *lagging*, and teach routing, isolation and Kafka's port to go round that | Each already goes round a peer that is down. Not built |
| **Keep it down until a large frame has crossed** | Kept. Small records no longer pass such a link between its stalls |
| End that trial at the first heartbeat that says "I hear you" | Failed. The other end may not know of the stall, since the hang-up is stuck behind it. It now takes an echo of the padded frame |
| Pad once for each new connection | Failed. Both ends dial, one connection is closed, and a node fell back on the one that it had not padded |
| Keep a narrow link on trial until all the padding has crossed | Failed. At 100 kbit/s its node closed its Kafka port for 10 s, and in that run 68 records without an id were doubled. Padding that is seen to trickle now ends the trial |
| Padded pings alone, for a trickling leader | Failed on the first seed. The padding waits in the same queue |
| Count only frames without a timing, for that | Failed. A link with just a little too much load has a timing in every frame. Their growing delay is counted too |
| Stop sending records to a lagging follower that no majority needs | It would free a narrow link for acks. But a follower also lags while it catches up, and would then never finish. Not built |
| **Send a lagging peer's acks on the control connection** | Kept. librdkafka without idempotence had waited 11.6 s for its last answers, and then waited 5.2 and 6.2 s |
| Close a choked node's Kafka port, as for a cut | It doubles what producers without an id have in flight. Not built |

## What is left

- A link that loses 10 to 30% of its packets stalls and recovers by turns, so a majority finds it lagging only after several seconds. In about one such fault of three, a native or idempotent client waited 5 to 9 s.
- A narrow link can still seem cut. Its node then closes its Kafka port, but [keeps the producers without an id](bugs/a-sick-link-doubled-kafka-records.md).
- Beside a node of release 0.3, one loss of large inbound packets held Kafka's clients for 6 to 7 s.
- An independent test narrowed both nodes of one zone to 200 kbit/s. A native writer waited out the 14 s in 2 runs of 18, and in none of 10 before these changes. That is not traced. Those two ran before trickling padding ended a trial.
  Another suspect is that a node which lags now names its lagging neighbour to clients. [We repeated it](waits-repeated.md#a-narrow-zone).
