# An aborted transaction's batch was stored again in the next

It was found by `tidelog-sim --gateways`, on 20,000 fresh seeds from 81000000, of which six failed.

## What happens

| seeds | what the producer or a reader sees |
|---|---|
| 81005555, 81012480, 81017509 | One record is at two offsets |
| 81007471, 81007546, 81018854 | `OUT_OF_ORDER_SEQUENCE_NUMBER`, without cause |

Three were traced as far as the clients' requests. In 81012480, with franz-go's habits:

1. The producer sends records 22 and 23 once, and is told offset 29. The map changes while they are on their way.
2. It aborts, keeps its epoch, and begins the next transaction.
3. Its next batch has the next sequence number, and is told offset 34.
4. That transaction commits. A consumer of committed records gets 22 and 23, at offsets 32 and 33.

81005555 is alike, with Java's habits, and there the first batch took 0.3 s to be answered. In 81007471 a Java producer is refused at a batch that follows an abort. The other three were not traced.

## The cause

The copy itself was not traced, but either change below mends all six seeds. The client sent the batch once, so the second copy was made inside the cluster, probably by the gateway's writer.
If that copy arrives after the abort and the next beginning, it reuses numbers and shows no sign of trouble. `is_redone`, in `replica/src/slots/aborts.rs`, then takes it for a batch that its producer has done again.
A copy of an earlier batch would set the row back, which would explain the refusals. That file is unchanged since 9d3d730a, whose simulator had no gateway.

## The fix

Java and franz-go never take numbers back within an epoch, and librdkafka now leaves its epoch at each abort. Their batches do not have `may_be_given_up`.

| option | result |
|---|---|
| Never take such a batch for one that is done again | The six seeds pass, but a unit test fails: a client that the gateway has mistaken for one of those could no longer redo a batch |
| **Contest it, where it was stored for showing no trouble** | The six pass, and no test changes. A gateway's copy is dropped, and a producer that really redoes a batch sends it again |

## Clients that take numbers back

That fix left them as they were: a prompt batch was stored on a guess, and the guess travelled with every copy of it. A second reader found three ways in which a copy that is held inside the cluster then commits with the next transaction.

| the copy | why it was stored |
|---|---|
| is of an acknowledged batch | It reuses numbers and is prompt, as a batch that is done again is |
| is a first try that its producer has given up | It has the next number and was prompt when it left its gateway, however long ago that was |
| has the next number once its producer has done an earlier batch again | "A connection keeps its batches in order", which is not true of copies. It did not even have to be prompt |

The slot cannot tell these from a sound batch, but the gateway can: it no longer has the first or the third, and has had the second for seconds.

| option | result |
|---|---|
| The writer clears `is_prompt` when it sends a batch again | It mends none of the three, since the first copy may be the late one |
| The row stores the gateway's serial of its latest batch | It mends the first only, and changes a stored format |
| The gateway asks for the latest abort before each request, as it does for KafkaJS | It mends all, but every request waits for one more commit, and old librdkafka sends a request for each slot |
| **The slot answers `Unconfirmed`, with its latest abort. The writer sends the batch again under that name if it still has it, and has had it for under half a second** | It mends all. It costs a probe and a second sending for each slot's first batch after an abort, and the client sees nothing |

So no batch of such a client is stored unless it names the latest abort, and the rule about a connection's order has left the slot. The writer applies it instead, where it is true.
KafkaJS's requests had the same hole, since the gateway's question could be the one that was held. Its answer now counts only within half a second.

The scenarios are `a_copy_of_an_aborted_batch_that_the_cluster_has_held_is_not_stored_again` and `a_batch_that_the_cluster_has_held_until_its_abort_stays_out_of_the_next_transaction`.

What remains is the [limit](../batches-of-aborted-transactions.md) that Kafka has too: a batch that its producer gives up at once, and that is held only briefly. The cluster can add half a second to that hold, or for KafkaJS a second.
