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
Retention does not start that step, since a stream that expires all the time would have its neighbours shipped again all the time. It needs a bound on how often.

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
