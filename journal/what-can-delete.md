# What can delete a record, and what proves its case

A deletion is planned from an older map than the one that applies it, and a node acts on it later still. So:

1. An entry that deletes or replaces data names what it was judged by, and does nothing if that has changed.
2. Age is the cluster's steady time.
3. A replaced file goes only once its replacement is durable on holders that stay. A committed expiry needs no replacement, but what a forced seal cut off is set aside first.
4. A partition's tables may be needed after its records are not.

Below version 5 the map cannot check all of the first, so the controller waits where a check is missing. Its own proposals reach the log in order, and it knows of all earlier leaders'.
This list was made by reading. Add to it with anything new that deletes.

## In the map

| what | is judged by | and checked when applied by | what the check found |
|---|---|---|---|
| retention by age | both clocks, from the last seal that a partition has absorbed | `ExpireAsJudged`: the same retention, and nothing compacted or cut since | [absorbers' dates](bugs/retention-deleted-young-records-of-an-absorbed-partition.md) |
| retention by size | the sizes of all partitions | the same | [a commit could shrink the topic first](bugs/an-expiry-took-what-a-round-had-just-absorbed.md) |
| `DeleteRecords` | each partition's own end. Vacant offsets only rise | the same | that race, a misdated partition, and what was cut off, [on nodes](bugs/a-lost-node-deleted-what-a-forced-seal-had-cut-off.md) and [in the store](bugs/a-trimmed-topic-deleted-what-a-restore-had-left.md) |
| any of those three | no heir, and for the last no restore, needs its tables | `Needed`, worked out again from the map and the entry's `Grounds` | [keys were forgotten](bugs/an-heirs-ancestor-was-deleted-under-it.md) |
| a round | settings, endings, objects, holders and the least lag | `Map::stands`, as it begins and commits | [holders](bugs/a-round-gave-files-back-to-drained-nodes.md), and [the lag](bugs/a-clock-jump-compacted-within-the-least-lag.md) |
| a tombstone | the steady time since its key's earlier records went | the same settings | held |
| a move of copies | the full count of others have reported the file since it last changed | it is still moving, and keeps its count. A commit ends the move, and gives every holder the file | held |
| a release | it is archived, and the voters have found its object | it is still archived. A commit or a missing object ends that | held |
| a page | its partitions are released, and it has been read back | its attempt still stands. An expiry, a commit or a new date ends that | held |
| `--keep-to` | an operator's consent to that end | the same ending, and the source still holds it | held |
| giving up history or an object | an operator's consent, and no holder has the file | it has no object, or the same partition | held. It does not name the ending, but the holders set aside whatever they have |
| a forced seal | every replica's remains, or consent to go without them | it is still pending | [a compacted file was taken for a log](bugs/a-returning-nodes-compacted-file-took-a-backups-keys.md) |
| deleting a stream | an operator's request | its id | |
| a restore | what the store has. A gap needs an operator's choice | one conditional write | [a generation's missing object](bugs/a-restore-emptied-compacted-history-unasked.md), and [drafts in a salvage](bugs/a-folder-that-died-in-a-round-could-not-be-salvaged.md) |

## On a node

| what | only if | what the check found |
|---|---|---|
| a draft replaces a file | the map that names it is on this disk, and it has that ending | held. A longer file of a partition that was cut is now set aside first |
| a draft is discarded | the map is newer than the start, and no round, generation or rescue names it | held |
| a file or log of a partition that is gone | what was cut off is set aside. An old disk waits for a recent map | [absorbed partitions on an old disk](bugs/an-old-disk-deleted-absorbed-partitions.md) |
| a file that others now hold | the map is newer than the start. After a branch it is offered to the holders first | [the tail of one that was cut and compacted](bugs/force-seal-kept-nothing-of-a-compacted-file.md) |
| a log that others have sealed | it has been compared with their file, and what has forked is set aside | held |
| a log of a compacted partition | an old disk makes an orphan of it first | [it was deleted](bugs/an-old-disk-deleted-a-compacted-partitions-log.md) |
| a file with another ending | never: it becomes an orphan | held |
| a shorter file replaces one | the rest is set aside | held |

## In the store

Only the sweep deletes, by a catalogue that its own leader has written.

| what | only if | what the check found |
|---|---|---|
| an old generation, or a failed upload | another object is archived in its place, and is there | held, but see below |
| an absorbed partition's object | its absorber's is there | [it did not look](bugs/an-old-disk-deleted-absorbed-partitions.md#the-same-in-the-store) |
| a salvage's object whose attempt was jumped over | a list of this history names it, and its stream is deleted | |
| an expired partition's objects | none may have what was cut off | the same as for `DeleteRecords` |

## What still fails the rule

- A backup of the nodes names objects that later rounds replace, and nothing tells the sweep how long backups are kept. Keeping every generation would free no space.
  Taking a later generation unasked would leave without a value each key that the lost history wrote again. So [an operator rescues it](bugs/compaction-deleted-a-backups-objects.md).
- At version 4, retention by age or size forgets where a partition was cut, and a limit on the size may take an absorber before older partitions.
