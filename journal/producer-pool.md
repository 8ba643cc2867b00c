# Fifty thousand producers in one process

## The problem

A gateway has 80 vans over up to 256 partitions. That is about 69 sessions for each gateway, and 3.4 million for the fleet.
Nearly all are idle at any moment, and nearly every batch is one record. The load generator has to run all of them as real
producers, so a session that cost a queue and a timer would cost gigabytes. This was arithmetic, not a measurement.

## What we chose

- **A session at rest is 32 bytes**: a partition, an id and a number. It gets a *lane*, with a queue, a window and a
  timeout, only while it has records.
- **A receipt names its lane's slot**, so it is found without a search. A turn visits only the lanes that have work.
- **A slot keeps its alarm when its lane goes.** The next lane inherits an alarm that rings early and is set again, so the
  timer heap is not touched for each record.
- **Equal routing maps share memory.** Each producer still learns only from its own receipts.
- **Deadlines are found by a sweep**, at most every 20 ms and only when the earliest has passed.

We rejected a fresh session for every burst. It needs no memory here, but every record would add an entry to its partition's
producer table.

## Measured

The state machine alone, with no sockets: 12 million records of 200 bytes over 256 partitions, each batch answered at once.
One run each on a busy machine, so the times are rough.

| shape | client time a record | peak memory |
|---|---|---|
| 200 pools of 250 producers | 1.8 µs | 166 MB |
| 50,000 pools of one producer | 2.8 µs | 649 MB |
| 8 bulk producers | 0.39 µs | 17 MB |

We take the gap between the first and last rows to be cache misses in the search for a resting session, but have not
profiled it. Separate pools cannot share a routing map, which accounts for about 200 MB of the second row.
