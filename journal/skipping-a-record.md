# Lag in seconds, and skipping a record

## The problem

One bad record stopped a group at 72 of 100 alerts, through ten restarts, and `group describe` did not say where. Kafka's groups were not shown at all, and lag was only a count.

## The oldest record

| option | outcome |
|---|---|
| Members report their records' times in heartbeats | Not built. A group that is stuck often has no member, and Kafka's would not report |
| Divide the count by the stream's rate | Not built. It names no record, and is wrong for one stuck key |
| **Read from the commits, and drop each member's hashes at their first record** | Chosen. It is an ordinary reader with a buffer of 64 KiB, so it passes markers and aborted records as members do |

Kafka's offsets are first turned into native ones by the search that fetches use, and then take the same path. The search alone gives a timestamp too, but that is the producer's, and it stops at a
transaction's marker. A group that had caught up with a transactional topic would then have seemed ever further behind.

It costs a read of each partition, so `/metrics`, which covers a thousand groups on every node, does not have it.

## Skipping

**The first plan was to raise the commit of the record's hash,** which needs no new state. But a member commits whole batches, so the key's earlier records in the failed batch are uncommitted too.
In the trial that began this, the bad record was its key's sixth, and that plan would have dropped up to five good readings. For the same reason `skip` does not default to the oldest uncommitted record: that is seldom the bad one.

So a group keeps a list of up to 64 records, each a hash and an offset. Assignments carry them, and members leave them out. That also works while members run, which matters when a supervisor keeps restarting them.
Catalogues lack the list, so a restore delivers the record again, which loses nothing.

Kafka's fetches name no group, so nothing can be left out of them. There `skip` commits the next offset, and refuses if that would pass any other record.
