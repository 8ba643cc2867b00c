# Pages: a map that does not grow with history

## The problem

Every node holds the whole map, and a sealed partition costs it about 450 bytes (an earlier measurement). A month is 600,000 of them, and
[a map over 128 MiB could not be sent at all](../spreading-the-map.md). Yet a released partition never changes, and is seldom asked about.

## What we chose

The oldest 4,096 released partitions of a stream move into one immutable object, a *page*. It is written under an attempt like any other
object, so the sweeper needs no new rule. Whatever needs a page says so and is tried again, so the map still does no I/O.

| what the map keeps of a page's ids | |
|---|---|
| The lowest and the highest, as planned | Pages overlap, since they are in the order of seals, and so do different streams' ids. "Is this id gone?" would take a GET for each candidate, on the path of every stale write. |
| **The ids themselves, as a Roaring bitmap** | They are nearly consecutive, so a few hundred bytes. A paged id is told from an expired one at once, and exactly one page has it. |

It also keeps each hash's last offset in the page. That tells which pages a reader needs, and is the floor once the page expires.

Readers are given lineage in id order, and a partition that was open for long has a low id in a late page. So a listing merges pages by their
lowest ids, and stops after three once it has found something.

A page expires whole. For a slow stream, 4,096 partitions could span the whole retention and so double it. A page is therefore cut short at a
quarter of the retention, which is what a partition may overshoot by already.

## Listings

The first version had the client fetch every page into the stream's status. The dashboard, a group's description and each call of Kinesis's
`ListShards` would all have loaded the whole history. Now a status has what is in the map and says how much it leaves out, and whoever wants
the rest asks any node for it a page at a time. Nothing is paged until the map has two pages' worth, so a status always shows the recent past.

## Measured

`scripts/long-history`, once, on an idle machine with eight cores. The 1,500,000 sealed partitions are made by the map's own commands
and have no records. There are 10,000 real ones before them and 10,000 after. They make 366 pages and a catalogue of 170 KB.

| | aim | |
|---|---|---|
| A node's memory, idle | 100 MB | 30 to 37 MB, and 44 to 58 MB after everything below |
| Restoring | | 0.9 s |
| Starting every node, until healthy | 5 s | 0.9 s |
| A new node joining, until healthy | 10 s | 1.0 s |
| `describe --lineage`, 1,500,676 lines | | 11 s |
| A 256th of the keys, from the oldest record to the newest | | 4.5 s |
| Every key | | 52 s |

A later run had 32 to 39 MB idle and 45 to 66 after, a start in 0.8 s and a join in 1.0. The listing took 6.4 s, and every key 42 s.

The dashboard opened on that stream with 220 KB of history, and said "1,280 sealed". It now also says how many it leaves out. Kinesis's `ListShards` gave
its first page in 20 ms, but took 3.9 s with `AT_TRIM_HORIZON`, which goes through every page.

**Without a store** nothing is paged, and the map goes in fragments. To see that beyond the 128 MiB of a frame, we made 7,800 streams with 150 MB of tags. A fourth node joined, and the cluster was healthy, in 4.0 s.
It works, but is no way to live: voters took 900 MB each, one write waited 2.2 s meanwhile, and nodes were quarantined eight times as the map grew.
