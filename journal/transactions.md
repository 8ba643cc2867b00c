# Transactions over partitions that move

Streams and Flink bill in exactly-once mode, and both died at the start. Only the chosen options were built.

## How a reader learns a record's fate

| option | |
|---|---|
| children inherit all aborted ranges | The table grows for ever in a topic without retention, and a lost table shows aborted records |
| readers always read ahead to the marker | A transaction that outgrows the buffer is read twice, and Kinesis keeps no state between calls |
| **records carry their transaction's id, a slot lists its latest aborts, and a scout finds older markers** | Bounded, and the log alone is enough |

A marker is a record, so pages, parcels and objects carry it with no code of their own. The gateway filters for Kafka's consumers too.

## How a slot knows that a write is allowed

Kafka's broker asks the coordinator. Here the coordinator opens the transaction in each slot before it answers, so a write costs no call, and none can open a transaction that
the coordinator does not know. Each notice carries its shard's oldest unfinished id, by which slots forget ended transactions without a clock.
Requests have [tickets](kafka-groups.md), since our own calls repeat, and a late `EndTxn` would end the next transaction.

## What was run

- Five scenarios, with power cuts at each step of a split and a merge, rivals, timeouts, late copies, the object store and a forced seal.
- Streams and Flink, once each, with every node and three workers killed, and reshards. Every key's totals were exact through Java, librdkafka, a native reader and Kinesis.
- A chain of Java, librdkafka and franz-go under the same faults. **It stalled in four of six runs.**

In the three stalls that were traced, librdkafka 2.16 had found its new transaction coordinator and had its `AddOffsetsToTxn` answered, or stood at the same call. It never returned from
`send_offsets_to_transaction`, and its handle of the dead broker stayed "terminating". It seems to keep that broker as the group's cached coordinator after the metadata has dropped it.
That was not tried against Apache Kafka. A first guess, that franz-go kept dialling the dead node, was wrong: it had nothing to copy.
We leave a dead broker out at once, to end librdkafka's pause before a redial. Now a node that has served a client's transactions [never does](../crates/kafka/src/transactions/forwarding.rs), and shows that id at another's address.
The chain then passed six runs. In a seventh, franz-go failed for good with `unknown broker` when its coordinator left the list, so it is shown such ids too. Four more passed, with each node down for 7 s.
A node that has not met the client still drops it. To do this for every librdkafka would let producers without an id overtake themselves.

One `kafka-producer-perf-test` sent 1.5 million records of 100 bytes to 16 slots, alternately without transactions and with one every 100 ms. It reached 489, 571 and 757 thousand a second without,
and 478, 644 and 731 with. That was a development build on a busy machine, with its data in memory, so the noise exceeds the difference, and real disks will cost more.
A transaction waits for three commits in turn beyond its writes: two to add slots, and one to decide.
