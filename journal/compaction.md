# Compaction in rounds and generations

## The problem

A topic with `cleanup.policy=compact` kept every record. To load 2,000 vans' latest positions, a program read 400,001 records where Kafka gave it 1,999, and a deleted van's 200 positions stayed.
It now reads 1,999. [The page](../docs/compaction.md) says what is promised. The options below were weighed by reading the code. Only the chosen ones were built, and none was timed.

## A generation is only another ending

Copies, repairs, uploads, salvage and restores all hold a file to its partition's `Ending`. The first sketch kept that ending for the lineage, and taught each of them about generations.
Instead the map gives the partition a new ending, with the same offsets and another digest. None of those parts changed. Only a node that still has the partition's *log* needs the first ending, so the map keeps that beside it.

## When the new file counts

| option | why not |
|---|---|
| Commit when the worker has it, and let the holders copy it afterwards | For a while the generation has one copy, and the old files are of no use to repair it |
| Each holder compacts for itself | Three times the reading, and two builds may compress differently. Released partitions would need a second path |
| Commit, and then upload as usual, with the old object as a fallback for restores | The fallback would have to bring back absorbed partitions too, and a restore could mix generations, so that a deleted value came back |
| **Upload, copy to every holder, and then commit** | Chosen. The price is that a holder that is down holds its partitions up |

A draft is named by its checksum, and not by its round. Rounds are numbered by the map's index, which begins again after a restore.
A holder renames its draft only once the map's entry is on its own disk. Otherwise a loss of power could leave all three with files that their maps disown.

## Memory

Like Kafka's cleaner, a round learns a prefix of the dirty records, until its table is full. The other option was several passes over slices of the keys, with one bit for each record.
That rewrites less when keys far outnumber the table, but its bitmap grows with the topic. Progress is an offset for each hash, and not a flag on each partition, so reshards and absorbing need no rule for it.

Keys are 128 bits of SHA-256. With XXH3 a producer could make its key supersede another's.

## Which partition absorbs the others

Each roll adds a partition, and one cold key keeps it alive. So a run of rolls becomes one partition. Keeping the *last* id needs no change to readers, but a holder whose map is behind would serve it from its old start, and a reader would skip records in silence.
With the *first*, such a holder can only send the reader on to a partition that is gone, and the reader asks again. That took two rules in the reader: it may move back to an earlier partition, and it does not leave one that has grown.
Kinesis's consumers keep a checkpoint for each shard and cannot do either, so they are refused.

## What was found

- **A node that came back with an old disk served old generations,** before its map had caught up. The simulator's reader got a value from it, and the tombstone was gone elsewhere.
  The design had assumed that an old generation is always a safe superset. It is, but only within a tombstone's life. A node now serves such a topic only while its map is known to be recent.
- **An aborted record could become a plain one.** A round passes a transaction whose marker seems lost. The next round did not survey that record, and took "neither open nor aborted" for committed.
  A second reader found this in the code. A round now judges only the records that it has surveyed.

## Deleting records by offset

`DeleteRecords` could have raised retention's floor, which every reader heeds. But a fetch at a hole just above a floor is out of range, and Streams deletes up to offsets beside its markers.
So each slot has a start that only the gateway heeds, and retention deletes a partition once all its slots are vacant. The gateway sends every slot's end with the request, or an unused slot would keep its neighbours' files for ever.

## A map and files from different moments

A generation is only an ending, so a holder with any other makes an orphan of it. If all do, the only way on was to give up the partition, and with it every cold key's value, however old.

| option | why not |
|---|---|
| The map adopts a holder's ending | A later generation may have absorbed partitions that the map still has, or never had |
| Do so without an operator | A later generation lacks values that lost records superseded, and an earlier one has deleted keys |
| **Each holder cuts a draft with just that partition's offsets from its orphans, and `force-seal --keep-to` commits one** | Chosen. Installing and copying it are as for any generation |

## Left to do

- One node compacts all partitions that splits and merges have linked. A topic with the fleet's whole load would need rounds by slice.
- Partitions of splits and merges are never absorbed.
- A holder whose folder is older than the map deletes the files of partitions that have been absorbed since, and the logs of those that have been compacted. If all holders' are, a rescue lacks those.
