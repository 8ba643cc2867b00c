# A fleet returns from an outage

50,000 gateways each have a connection, and send a reading a second. All their packets vanish for 15 s. Readings that were sent after that waited 25 to 33 s, and should wait under 5.

## The roofline

A connection costs a node about 100 µs without TLS, and a record in a full frame about 5 µs. So the return is 5 s of one core for the connections, and 4 s for the backlog of 750,000 records.
Three cores that were otherwise idle would take 3 s. There is no room for waste, and the order of the work hardly matters: admitting gateways at a rate would only choose who waits.

## Where the time went

We watched 24,000 gateways and three real nodes on four cores of a very busy machine, so only the counts mean anything.

- **For six seconds next to nothing was saved,** while the nodes accepted 51,000 connections. Each gateway held up to four dials open, and all of them connected. The nodes were then slow to answer, and so the gateways dialled again.
- **Then came about 150,000 batches in five seconds, and few records.** We had taken those for probes of records in doubt, but a gateway has only one or two of those. They are the [questions of a rested producer](bugs/an-idle-producer-doubts-new-records.md), which each queue asks its own leader after 10 s without news.
  A backlog has about a queue for each record. Each answer calls for action, so it has a packet of its own, and so has the record that follows it.
- **The deputy took about a seventh of a node,** since it polls every client's socket up to eight times a second while turns are long. We left that.

## The changes

[The scenario](../crates/sim/tests/scenarios/fleet_returns.rs) has a fiftieth of the fleet, on six nodes that pay for each byte, system call and connection. Each row is one seed.

| | longest wait of a new reading, s | dials after the return | timeouts |
|---|---|---|---|
| before | 7.9 | 1,295 | 17,311 |
| one dial | 5.7 | 210 | 12,308 |
| one question | 4.7 | 1,168 | 2,919 |
| both | 4.2 | 192 | 2,356 |

**[One dial](../crates/client/src/machine/endpoints/entry.rs).** The network now tells a client whether TCP has connected. After three dials in a row that did not, the first that does is the only one kept, and gets 2 s more to speak.
Closing every older dial would never get through a network that takes over a second to connect. Dialling more slowly would delay the return when most nodes are really gone.

**[One question](../crates/client/src/machine/pool/route_check.rs).** The pool asks its new entry node which of its queues' partitions are open, and then sends its backlog in one frame.

| option | why not |
|---|---|
| One queue asks its leader, and the others wait for it | That partition may have no leader, and its answer says nothing of the others |
| Ask for all routes | 5 kB for each gateway |
| Ask for the routes since an epoch | After a restore, the same epoch can stand for other partitions |

## On real processes

These are single runs of three nodes on two cores, at a load average of 100. The new program was a debug build and the old a release, so their times say little. The full fleet has not been run.

| gateways | | dials in the first seconds | most connections | longest wait of a new reading, s |
|---|---|---|---|---|
| 6,000 | before | 22,000 | 20,771 | 15.1 |
| 6,000 | after | 12,000 | 14,099 | 12.4 |
| 1,500 | before | 3,300 | | 13.5 |
| 1,500 | after | 1,600 to 2,100 | | 14.0, 5.3, 14.2 |

**The waits of 14 s were another bug,** since the nodes were idle by then. `ss` showed gateways that had kept their dead connection through the whole outage, and waited for TCP's next try.
A pool that lingers does not ping while it has no bytes in flight, and a rested producer's question has none. So each repeat of the question began the watch anew. A pool now lingers unwatched only while no queue waits for anything.
The runs have not been repeated with that.

The nodes still took about three batches for each record of the backlog. We think that those are probes for acks that a starved machine made late, and have not shown it.

## Handshakes

These are microseconds of processor time for one TLS 1.3 handshake in memory, over 300 of each, with our P-384 certificates. The machine was busy.

| library and key exchange | node | client | resumed: node | bytes |
|---|---|---|---|---|
| ring, P-384, as before | 1,753 | 3,421 | 1,292 | 1,142 |
| ring, X25519 | 716 | 2,197 | 146 | 1,012 |
| aws-lc-rs, P-384 | 490 | 950 | 429 | 1,150 |
| **aws-lc-rs, X25519MLKEM768** | **311** | **822** | 216 | 3,298 |
| that, with P-256 certificates | 182 | 380 | 201 | 3,203 |

We had looked for a cheaper curve, and the cost was the library's. X25519 alone is not as safe a default: it has 128 bits of strength for P-384's 192, and rustls ranks it lowest.
The hybrid is what rustls ranks highest, and is cheaper than either with ring. It costs 2 kB more for each dial, two minutes of one core in a clean build, and 47 ms once in each process, to gather entropy.

**Tickets that any node accepts are not built.** They would now save a node only 0.1 ms. Their key would have to come from the cluster key, which outlives a change of authority, so a stolen node's file could then pose as a node for good.

**Handshakes stay on the loop.** On twelve machines each loop has 4,200 of them, which is 1.3 s. Three cores need 5 s for 50,000, whichever thread does them.

One process ran only 16 handshakes of entry connections at a time, however long their nodes took. With thousands of gateways in it, that was the limit. It now runs 128.
