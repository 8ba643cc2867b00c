# Clients in their zones

## The problem

About 6.3 bytes crossed zones for each one saved, which was four fifths of [the estimated bill](counting-the-bill.md). A client took any
entry node, so two thirds of all that it sent or read crossed before the cluster had done anything.

## Native clients: nodes steer, and the client only checks

A client says its zone on each connection. The node that it dials already named its entry node, and now names one of that zone.

| choice | why |
|---|---|
| After a failure, still try **another** zone first | A silent node may be a silent zone, and each try of a neighbour costs 0.6 s. A few seconds of crossing cost nearly nothing |
| A node invites a stray back, and the client has no timer | The node knows whether the zone is well, and idle clients return too |
| The client pings the invited node before it moves | A zone that is full, or that only this client cannot reach, would stall its writes at every invitation |

### The guess

A client without a zone takes that of its first node. If all use one address, that puts all in one zone.

- *Follow the guess until the node is busy.* Not built: with an address for each zone, all nodes are busy at the peak, when the bytes are most.
- *Follow it while the zone has no more than its share.* Built. It needs the other zones' counts, which ride on the reports and their answers.
  A node adds the clients that it has sent since, or a burst would all land before the first report.

A wrong guess: I first counted invited strays as new clients. That raised the total, and with it the zone's share, so after a zone's
return it got 61 of 120 clients, against a limit of 53. They now count only towards their zone. An invited client also dials at once, even
if it is idle, so that it is counted there.

It counts clients and not bytes, so eight heavy clients with one address all stay in its zone.

## Kafka clients: every node must give the same answer

A client asks any broker for metadata. If two nodes named different leaders, a producer without an id would move while it had batches
in flight, and overtake them, with no fault at all. Only the last of these was built.

| option | against it |
|---|---|
| Each node names its own zone | Reorders at every refresh through another zone |
| List only the zone's own brokers | The client is lost with its zone |
| The zone whose addresses are most like the client's | Some clouds' subnets span zones, and then it crowds one |
| Move only consumers and idempotent producers | The first request does not show the kind, and librdkafka's default producer would gain nothing |
| A table in the map | A Raft write for each new client, and no new clients without the metadata group |
| A table in the controller's memory | Lost at each election, which is what a planned stop causes |
| **Registrars by rendezvous hashing, two in each zone** | One more round trip for a new client, or up to a second while a registrar has just frozen |

A placement is never changed, so a producer moves only when a node stops, fails, returns or joins, as before. The price is that a client
which was crowded out stays out. `zone=` in the `client.id` avoids both the guess and the round trip.

**The first version was wrong.** A node settled on the earliest proposal of whichever registrars it reached, and left any disagreement to a reminder two minutes later.
An independent check cut one of three nodes off: 11 of 42 clients got two zones, and producers that started *after* the heal had 29 and 35 inversions in 20 s. One cut link split one of 42.
Telling the unheard registrars again would only have shortened that. A second round trip now asks most registrars to hold one candidate, and a node that cannot get that gives no zone, and remembers none.
They keep their votes in memory, so a restart or a change of registrars in mid-round could still let two agree. The reminder ends that.

`client.rack` comes only in fetches, and a producer may share its consumer's address and id. So it changes no leader, and uses
`preferred_read_replica`. Only a slot with records is sent on, since Java takes a follower's `OFFSET_OUT_OF_RANGE` back to the leader,
and would be sent on for ever.

**What it costs elsewhere.** A client that used three zones could be prompted away from a frozen node by the other two. Within one zone, nobody may be left to
prompt it. librdkafka, which has no timeout shorter than a minute, keeps one slot in another zone for that. franz-go does not: before 1.21 it
names itself only on some connections, so nodes would disagree about its leaders. If its whole zone freezes, it now waits for its own timeout, as Java does.

## Compressing fetches

zstd is not sure to be readable even by Java, which needs a native library, or by librdkafka, where it is a build option.
One consumer read 200,000 JSON readings (39 MB) from three nodes, twice each, alternately. It was a development build on a busy machine.

| consumer | codec | MB received | nodes' CPU-seconds |
|---|---|---|---|
| Java | none | 41.3 | 0.88, 0.84 |
| | gzip, level 2 | 11.2 | 1.16, 1.07 |
| librdkafka | none | 39.2 | 0.41, 0.48 |
| | LZ4 | 15.6 | 0.62, 0.55 |

So gzip spends about 9 CPU-seconds, or $0.0001, to keep a GB from crossing, which would cost $0.02. That pays even if there is only a small
chance that the consumer is elsewhere. So a fetch is left uncompressed only if the consumer has named this node's zone, or the node has none.

## Beside Kafka

Three zones were network namespaces, each with one node and one Kafka 4.4 broker. A Java producer with zstd wrote 400,000 JSON readings (78 MB),
and a Java consumer with `client.rack` read them in each zone. These are the MB that passed the switch, in one run of each build.

| | writing | three readers |
|---|---|---|
| cec5bfce | 245 | 323 |
| clients in their zones | 233 | 185 |
| and compressed blocks, and gateways that read from their zone's replica | 92.5 | 0.6 |
| and compressed relays from the entry node | **49.0** | **0.6** |
| Kafka | 52.7 | 0.1 |

A native client that is given all three zones' addresses and no zone guesses wrong two times in three. In the last run, such a producer's
writes took 129 MB. A list of several zones' nodes says nothing of where a client is, so it needs `TIDELOG_ZONE`.
