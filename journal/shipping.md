# Shipping the logs with each cut

A restore lost every open partition: ten minutes of saved readings, or more. A job's commit could outlive its output, since commits were catalogued every 5 s and records only once sealed.
[The catalogue was already a cut](catalogues-are-cuts.md) of the map and the coordinators. This adds the logs.

## Where the records go

| option | |
|---|---|
| A second cluster that follows, or replicas that do not vote | Machines that wait, a protocol between clusters, and transactions that are torn at a failover |
| Roll every partition each second | The map, the objects and the key tables all grow with the count of rolls |
| **Each node writes its new entries as one object, and the metadata leader names an instant** | Chosen. Raft, resharding and the write path gain no state |

## One chain, and not two

The first plan had `cuts/N` beside `catalogue/N`. Working through a crash showed what is wrong with that. Half the time the newest catalogue is later than the newest cut.
A restore must keep no less than the catalogue has, so it would have to join a later map and later commits to earlier logs, which is just the tear that cuts are for. And the sweep by that catalogue may have deleted what the cut names.

So **every catalogue is a cut, and waits for its logs.** The fence, the stamps against clones and the sweep's rule all came for free, and of 552 scenarios with a store, four had to change.
The price is that archiving can wait once, for one period, for a partition that has lost its leader. A round that is only a cut starts no sweep and no look for objects, so those do not get five times as frequent at `--ship-every 1s`.

A new leader first reads the newest catalogue, and ships only if its map follows from that. Otherwise every election would have left a ragged cut, and regions do not die without elections.

## Marks, and then orders

The plan had each partition's leader confirm itself and ship in one step. Two steps cost one more round trip inside the cluster, and gave four things:

- Any holder can ship, since a log that has the marked entry has all before it. So one rule covers a slow PUT, a dead node, and a node that sees another store: order it from the next holder, under a new name.
- The mark has the digest, so a piece is checked against both its ends before it counts. That finds a fork with no state in the shipper.
- A log that has not moved costs no order.
- A child is asked only if its coordinator's mark has the seal. A child that is still electing a leader holds no cut up.

A log without records is not shipped at all. An empty child never rolls, and its inherited tables would have pinned a tail for ever.

Taking the marks while the shards are held would have made it needless to trim logs in a restore. But among thousands of partitions one is always electing, and each commit of a transaction would wait for that.

## Finding the pieces

At the peak, 256 logs gain a piece each second for ten minutes. That is 150,000 pieces, and the catalogue is written each second.

| option | |
|---|---|
| Each piece points to the one before | A restore makes 600 requests in a row for each log |
| Each tail lists its own pieces | Every new node reads 14,000 footers |
| One mark below which all tails are garbage | One quiet partition keeps the whole cluster's tails for as long as it is open |
| **The catalogue lists the latest 4,096, and older lists go into folios** | Chosen. It names every tail, at 8 bytes each, so the sweep is exact |

## Deleted streams and quiet logs

Blanking a deleted stream's pieces in place would pass every shared tail through one node, and a late write could bring them back. A tail for each stream would cost a thousand streams 2,400 PUTs a second.
Instead the *other* logs in those tails are shipped again from their starts, two tails at a time, while cuts go on. The same step frees tails that a quiet log pins, once they are four times what is needed, so it adds at most a third to the traffic.
Retention and compaction start that step too, but a stream that expires all the time must not have its neighbours shipped again all the time.

| a tail must go once | |
|---|---|
| it is old, and has any piece that is no longer needed | No new state but a time. But every long-lived log would be shipped again four times an hour, though nothing had expired |
| a timer of the leader's says so | Each election would begin the wait anew |
| **it is 15 minutes old, and a partition that had a piece in it is gone or compacted** | Chosen. Each tail and folio lists those partitions. A log with the default roll age of ten minutes is never shipped again |

## A tail that is slower than a cut

The first rule let a sweep delete any unnamed tail from an earlier catalogue. After an outage, a large backlog takes longer than a cut, and would have been deleted each time just as it landed.
So a catalogue lists the tails that it waits for, as the map lists attempts.

## What the simulator found

It checks each catalogue as it lands: that its pieces are committed entries, that the map and the shards were all in that state in one turn, that each log has what was committed by then, and that no kept marker commits what the shards lack.
A ragged cut named a parent that it lacked, and not that parent's child, which had records. It now names both.
An order that the network doubled was carried out twice. By then the node lacked one of the logs, so the second tail had the other pieces at other places, and overwrote the first. A node now takes each order once.

## Restoring

A replay is a salvage in which every entry is known to be committed. Each new node makes objects of its share of the logs, publishes a list of them, and decides nothing. The claim then finds those lists.
So settling reshards, the fence, repeats and mixing with real folders are the old code, and a replay may be abandoned at any point.

A log may go on past the instant. It is cut before the first marker that the cut's shards do not know to be a commit. Only then may a restore leave topics untorn.

| the restore cannot say that its cut is whole if | since |
|---|---|
| folders were salvaged | they go past the instant by different amounts |
| the old cluster wrote another catalogue meanwhile | the claim must follow the newest, and keep all that it has. Replaying again could go on for ever |
| the store lacks the object of a sealed partition | the cut has no log of one that was uploaded |

An earlier cut stands in for one with missing tails only if it keeps all that the later one would without its logs. Otherwise skipping would lose archived records, or bring back a revoked credential.

The search found that a restored cluster swept an upload which was under way at the last cut, once the restore had kept that partition's start. Salvaged starts had the same hole, but were rare. Such an upload now stays.

## A second reading

| found | done |
|---|---|
| A replay held each log whole: 350 MB at the real peak, twice over while it was decoded | It fetches a window of 16 MiB at a time |
| If the chosen earlier cut had no logs, no node published a list. So the claim took the newest, without any of its logs | Such a replay publishes an empty list |
| With one damaged tail, the claim fell back to any earlier cut that an abandoned try had replayed, and dropped all that was later | It passes over a replayed cut only if that lacks tails |
| A replay of a later catalogue than the store's newest could pass for a whole cut | It cannot. This has no test |
| A restore's own claim was not a whole cut, so a quick second restore tore every topic | It is one: no log has a record yet, and its map remembers what is torn |
| Heirs started only on the five first voters, whatever their zones | The claim puts all the named nodes in the roster, and spreads heirs by zone, machine and count |

An object's making needs its log's ending and tables first, and pulls its entries from a blocking iterator.

| option for the second pass | |
|---|---|
| fetch the log twice | Twice the GETs, and an upload that awaits its own source, in every bucket |
| **set it down on the node's disk** | Chosen. That disk is empty, and nothing is synced |

The bound on memory is by construction: six chunks for each of up to eight logs, within the cache's share. It has not been measured with logs of ten minutes.

## Measuring

`scripts/lose-region` runs nine nodes in three zones, with `--ship-every 1s`, SeaweedFS, and `day-readings` with `key_seq`. The machine was a quiet one of 32 cores, and the build 982e30ce without link-time optimisation.
`cost` plays 20 s of the peak on 250 partitions, in three new clusters in turn. In the third the store is frozen after 10 s.

| run | none: readings a CPU-second, and p99 in ms | live | frozen |
|---|---|---|---|
| 1 | 38,311, 41.5 | 36,411, 42.8 | 38,181, 39.4 |
| 2 | 38,114, 40.2 | 38,329, 47.4 | 39,370, 38.7 |
| 3 | 38,175, 41.7 | 36,066, 46.6 | 36,701, 45.1 |

So shipping takes 0 to 6% of the nodes' CPU, and a dead store moves no p99. A live one adds 1 to 7 ms.

`lose` kills every node at the peak. Its three runs there were ended after 190 s, and it printed only at its end, so **the loss and the time to serve again have not been measured at the full rate.**
It now prints those before it reads the old folders. Either that step or the restore's many small GETs may have been slow. [The cause was found later](bugs/two-restores-took-turns-without-end.md#why-scriptslose-region-lose-seemed-to-hang).
At a twentieth of the rate, on three cores of a busy machine, one run to SeaweedFS lost 0.6 s and served again after 30 s. One to a folder, killed after 14 s, lost 1.1 s and took 1.8 s. Each resend was stored once in both.

Kafka Streams with `exactly_once_v2` was killed with its cluster after 6,000 readings, once. After the restore all 20,000 were sent again, and a new instance counted 200 for each of 100 vans.
