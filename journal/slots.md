# Slots: fixed partitions for Kafka's clients, over partitions that move

## The problem

A Kafka client is told a number of partitions once. It hashes keys onto them, numbers its batches for each, and expects each
one's offsets to run without gaps. Our partitions are sealed and replaced all day. The client must see none of that.

A *topic* is a stream with a fixed number of *slots*, which are equal slices of the hashes. The map cuts it only between
slots, so each slot has one chain of partitions and one order. What was left to decide is below. The figures marked
*earlier* are from real clients against an in-memory stand-in, before any of this was built.

## Offsets are stamped into the records

A slot's native offsets rise, but with gaps. With those as Kafka's offsets, a group that had read all of 10,000 records over
64 slots showed a lag of 3,073 (*earlier*). So the leader gives each record its slot's next *slot offset*.

We put that in the record itself, as a flag and a varint at its end. The log, the chunks, the objects and the pages already carry
records as opaque bytes, so none of them changed. It costs a topic two to five bytes a record, and other streams nothing. The counters
are replicated state, and reach a child in the same pieces as the key table.

No bytes did not mean no cost. Counted under Cachegrind, decoding a plain record from a block went from 69 instructions to 89, and encoding one
from 154 to 187. With the new fields decoded out of line and the encoder inlined, they take 71 to 75 and 109.

A slot offset is never above the native one. So a forced seal or a restore starts every slot at the successor's native start,
and needs to know nothing from the replicas that are gone.

## No index: a seek interpolates

The plan was to keep each slot's first and next offset in every footer, and bisect footers and then chunks. That changes the
sealed file, the object and the open log, and needs a new request that all three answer.

But a reader can already read any hash range from any native offset, and each record it gets says where it is. So the client guesses,
reads a few kilobytes, and guesses again. A slot's share of its partition changes slowly, so interpolation lands close at once.
Every third probe bisects, for the jump at a forced seal.

Three nodes on one busy machine, with records of 100 bytes. Only the counts mean much.

| | 1,024 slots, 4 million records, about 30 partitions | 256 slots, 3 million records, 16 partitions |
|---|---|---|
| every slot's end | 0 probes, 3 ms | 0 probes, 5 ms |
| every slot at 99% of its offsets | 1,024 probes, 0.2 s with the reading | 262 probes, 0.05 s |
| every slot at 50% | 1,249 probes | 540 probes |
| every slot at a time, by bisection | 3,667 probes, 0.16 s | 1,724 probes, 0.29 s |

That is one or two probes a slot, so the index was never built. The weak case is a slot with very few records in a long history:
a probe reads on until it finds one, through the index of every chunk on the way.

After the seek one walk reads for all of a consumer's slots, with one subscription for each run of neighbours in a partition. A slot
that joins makes its neighbours' subscription start again from the lowest offset. Starting 1,024 slots at 99% received 881,000
records for 40,500 wanted, and at 0% 4.3 million for 4 million.

## Producers' rows are inherited

A native producer numbers its records for each partition, and asks a sealed parent what it stored. Kafka's retries know nothing of
parents. So each slot keeps a row for each producer id, with the epoch and the last five batches, and children inherit the rows. The
state transfer got a second lane for them.

The rows were first kept in an `IndexMap`. 2,000 producers over 1,024 slots made about 1.45 million, which took 195 MB on each node, of the
210 that key tables may have by default. Now a row is one cache line, with four of its offsets as steps, in a vector that grows by an
eighth: 105 MB for the same load. Finding and updating rows is still 22% of a node's time under that load, all of it cache misses.

A row expires after a day, as in Kafka, or after the stream's `--key-expiry`. It is dated by the same sweep as keys, so there is no new timer.
When memory is short a new producer is refused, and none is forgotten early. The refusal was first the usual `Busy`, which
paused the slot's whole queue, known producers and all. It now has a status of its own.

## The unknown producer

A slot that has no row for a producer cannot tell a new one from one that it has forgotten. Both obvious rules fail (*earlier*):

| rule | result |
|---|---|
| accept any first number | Java's second batch overtook a first that was refused, and 79 records timed out |
| insist on zero | after a forced seal, librdkafka died and KafkaJS refused every send |

So the map issues rising ids, and each slot knows the highest that it may have forgotten: by expiry, by a forced seal, by a restore,
or because the topic was deleted and made again. Above that it insists on zero. Ids are not handed to nodes in blocks, since an old
block would look forgotten. Requests that wait together share one commit instead: 2,000 ids took 7 to 13 ms.

Even a forgotten producer's batch is not accepted while its gateway has an earlier one in flight. And a batch is called a repeat only if
it is exactly one of the last five. Anything older is refused, since it may be one that was overtaken and never stored.

## Batches travel as native ones do

A fleet's Kafka producers send one record in a batch. A call for each would be relayed and answered by itself. So a batch for a
slot is a native batch with one more flag. It is sorted at the entry node, relayed in bulk and acknowledged in bulk, and it gets
probes, referrals and detours with no new code in the node.

Batches that come without an id are joined and numbered by the gateway, under an id of its own choosing. Its retries then double nothing.

## What the simulator found

- **A gateway never left a dead node if its callers' timeouts were short.** Each timeout emptied its queues, and that reset the clocks that
  find a silent node. It now goes on probing for three seconds after a timeout. That is a new use of an old constant: no batch was left to carry the wait.
  The random search had missed it because it asked a topic only to recover in the end. It now demands writes within five seconds of a bare majority.
- **An offset was called out of range by an old answer.** The consumer had asked beyond the end, paused the slot, and come back when the offset
  existed. A verdict now holds only if the slot has been in every fetch since.
- **Seeks in the object store queued for a second each.** A node keeps a half-read run for a second, in case its reader comes back. A probe never does, so
  with a small cache every probe made the next wait. A run now makes way as soon as its last reader unsubscribes, and probes fetch nothing ahead.
- **Three of its own checks were wrong.** It called a node that sent 2,000 tiny pages in a row a spin. It did not know that rows expire after a day,
  which three wrong clocks made seem to have passed. And it gave a consumer with a buffer of 4 KiB only 30 seconds to read megabytes over a slow link.
  One with under 32 KiB may now go on, for as long as it is given 20 records in every second.

## What is left

- After a forced seal or a restore, a slot's end is billions above its last record. Until its next record, a group shows that as lag.
- A slot that is far behind holds up its neighbours in the same consumer and partition, until it has caught up with them.
- Seeks by time use the time of saving, not the producer's timestamp.
- Keys are limited to 1 KiB, as everywhere in tidelog.
