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

## What is left

For clients that do take numbers back, a prompt batch is still stored on that guess, and so may a gateway's copy be. No seed has shown it. The gateway's writer should clear `is_prompt` when it sends a batch again, though its first copy may be the late one.
