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

These are single runs of three nodes on two cores, at a load average of 100. The new program was a debug build and the old a release, so their times say little. [The full fleet](#the-full-fleet-misses) was run later.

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

## The full fleet misses

Release 0.4 had 50,000 gateways without TLS, 256 partitions, and six nodes on three cores. On a quiet machine, a new reading waited 23 s in both of two runs.
To find the cause we ran it on a machine with a load average of 100, where others took a varying part of the nodes' cores. No record was wrong.
The figures are from the return until the backlog was gone.

| generator's processes | nodes' µs a record: before the outage | after it | batches a record | dials | the drain, by the formula below, s | longest wait of a new reading, s |
|---|---|---|---|---|---|---|
| 7 | 37 | 16 | 1.0 | 72,000 | 5.6 | 5.8 |
| 14 | 35 | 23 | 1.2 | 80,000 | 9.3 | 9.6 |
| 7 | 38 | 25 | 1.1 | 76,000 | 10.6 | 10.6 |
| 14 | 46 | 32 | 1.4 | 91,000 | 17, or 26 on the 2.5 cores that it got | 22.3 |

**The nodes are short of processor time, and the last gateway waits for the whole drain.** That takes 750,000 / (3 cores / the cost of a record - 50,000) seconds.
So 5 s needs a record to cost 15 µs, dials included, and 36 µs gives 23 s. A slightly slower machine makes the wait far longer. We have no such counts from the quiet runs.

**Our roofline was wrong twice.** The cores are not otherwise idle: live writes take 1.8 of the 3. And a backlog is not full frames at 5 µs a record.
A gateway's 15 records go to about 15 partitions, so each is still a batch, with its own row in a table of producers and its own ack.

The profile is flat, and much like that before the outage. In the first seconds the kernel has 46% of a node, the threads that write to sockets 25%, and the deputy 10%. No function has over 5%.
The storms are gone: there had been 180,000 dials, and three batches for each record.

**The simulator's nodes are richer.** Each has a processor of its own, and pays for bytes, system calls and connections, but nothing for a batch. We had not checked those costs against a real node's.

**The generator is not the limit.** After the first seconds its busiest process used under 80% of a core, and its own lag had a p99 of 9 to 62 ms.
But seven processes reach a limit of 20,000 descriptors during the outage, which holds some dials back. Fourteen do not, and then fill their five cores with dialling until the return.

A run with six cores for the nodes proves nothing. A build took most of them, writes were late before the outage, and the wait was 27 s.

| worth trying | why |
|---|---|
| Charge the scenario for each batch, until its loops are as busy before the outage as real ones | It should then fail, and can judge the rest |
| Send a gateway's new records ahead of its backlog, where their keys have none | It needs no more time. But it helps only gateways that are connected, and a busy van's readings must stay in order |
| Have the entry node join many gateways' batches for a partition, with one row and one ack | It makes a backlog cheaper for each record, and is a redesign of deduplication |
| Have the deputy look only at sockets that the loop knows to be unread | Up to a tenth of the time |
| A longer listen queue than Linux's 4,096 | It overflowed 2,000 to 38,000 times in three runs. That costs a gateway a second each time, and does not shorten the drain |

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
