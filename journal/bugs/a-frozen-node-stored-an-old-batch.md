# A frozen node stored an old batch behind newer ones

**Found by** a comparison with Kafka. librdkafka without an id sent one record at a time, with a timeout of 2 s. Its node froze for 12 s, so it hung up, and went on through another.
The first node woke and stored the batch that it had, behind records that had been acknowledged since. Kafka keeps the order, since its frozen broker no longer leads.

**Cause.** Any node is a gateway for any slot, and nothing fenced one. Only a pause of 15 s made it refuse what had lain in its sockets.

**Fix.** Such a batch carries a [lease](../../crates/client/src/machine/slots/queue/leases.rs): a partition, a term, and a time by that leader's monotonic clock, a second after the gateway last saw its client connected.
The leader refuses a new batch whose lease is over, and says its own time. The gateway asks the socket whether the client has hung up, which shows even behind unread requests.

A refusal that is later than every lease which the batch has had proves that it is not stored, and never will be. Nor are those numbered after it. So the gateway parts them all again,
drops those of clients that have gone, and numbers the rest afresh in their old order. A client that has waited sees no error. Clocks decide only how late a batch may be, and never whether it is stored twice.

**Rejected,** by reading:

| option | why not |
|---|---|
| Refuse after a shorter pause than 15 s | Java puts refused batches back last first, so a client that had waited would be reordered |
| Only look at the socket before sending | The freeze can come after the look, with the batch in a socket or in the node's own queues |
| Have the leader refuse what is from before it lost touch with the gateway | Failure detection watches only peers that owe an answer, and a gateway may reach the leader through a relay |
| A deadline by the time of day | One wrong clock would stop all such writes |
| Fail a joined batch whole | Other clients' records are in it, and their retries would be reordered |

The rule for 15 s stays. It covers clients that give up without hanging up, and calls other than Produce.

**Tests.** `test_a_frozen_node_stores_nothing_of_a_client_that_has_hung_up_and_gone_on` stored the old batch before, whether or not the frozen node led.
In the simulator every batch without an id has a lease, and lossy producers hang up on some: `a_frozen_gateway_stores_only_the_batches_of_clients_that_have_waited`.

Twelve librdkafka producers then shared two slots through six freezes of 7 s. Half had a timeout of 2 s and one request in flight, and half the defaults. Nothing acknowledged was lost.

| | out of order | doubled |
|---|---|---|
| with that timeout, before | 21 of 17,613 | 21 |
| now | 0 of 18,288 | 7, each next to its original, as in Kafka |
| on the defaults, before and now | 0 of about 85,600 | 0 |

**Cost.** A slot's first batch to each new leader is refused once, to learn the clock. That is a round trip without a sync. A batch that takes over a second on its way is sent again, and leases then double until they outlast the way.
A producer that asks for acks and hangs up without waiting for them may now find its last batches not stored. With `acks=0` there is no lease.

## What is left

The gateway must see the hang-up. It does not in the first moment after its whole machine was frozen, or while the hang-up waits behind more than the socket's buffer holds.
A batch can still land late within its lease. And a client whose slot moves while it stays connected [overtakes itself](a-planned-stop-doubled-kafka-records.md), as before.
