# Everything that deletes or overwrites a saved record

Several of the worst bugs had one shape: a copy was deleted because something else was *believed* to have taken its place. So each such place needs
a committed decision of this cluster, and a fresh check of whatever takes the copy's place. In doubt the data stays, and `status` says so.

This list comes from every caller of `Store::remove`, `Disk::remove`, `rename` and `resize`, and `Bucket::delete` and `upload`, and from every change that takes
a holder or a partition out of the map. Add to it when you add one.

## Decisions in the map

A node deletes a partition's log or file in one place, [`discard`](../crates/node/src/partitions/reconcile.rs), and only because its map no longer places the partition there.
It takes its map only from nodes of its own cluster. While that map may have gone back, it keeps sealed files.

| what goes | the decision | the fresh check |
|---|---|---|
| A deleted stream | `DeleteStream`, by id, with a credential that is judged as it is applied | Nothing takes its place. |
| History past retention | `ExpireUnder`, which names the retention that it was judged by | An age must have passed by the nodes' clocks and by [elapsed time](bugs/wrong-clocks-together-deleted-records.md). A size limit [leaves at least that much](bugs/a-size-limit-emptied-a-stream.md). |
| Superseded records, and partitions that are absorbed | `Compact(Commit)`, under the settings that [the round](compaction.md) was planned by | Every holder has reported the new file, its object has been read back, and all that the round read is unchanged and archived. |
| A partition whose slots have all been deleted to its end | `DeleteRecords`, and then `ExpireUnder` | Nothing takes its place. |
| A holder's file, after a move or fewer replicas | `MoveFiles`, which never goes below the count | Each holder that stays has reported the file since it was given it, with nothing unchecked. |
| All holders' files | `Release`, of an archived partition only | The leader has [just found the object](bugs/files-were-released-for-an-object-that-the-store-lacked.md), in the store that has its own catalogue, and has reread all of it. Most holders can use that store. |
| Partitions' entries in the map | `EndPage` | The page has been read back, from a store that has the catalogues. |
| A child that never opened | Its parent's committed `Abort` | It has no records. One that a forced seal drops is set aside, unless its stream has retention. |
| A log's tail, at a forced seal | `ForcedSeal`, after `--accept-loss` | It is [set aside in a file](bugs/a-forced-seal-moved-hid-and-dropped-records.md) first. |

## In the object store

| what goes | the decision | the fresh check |
|---|---|---|
| An object of a partition that has expired or been deleted | A catalogue that this leader wrote, and that [follows from the one before](bugs/a-backup-of-the-cluster-destroyed-the-archive.md) | Nothing takes its place. One that is later than a restore's map stays, and so does one of a history that [a takeover](bugs/a-backup-that-started-first-took-the-store.md) superseded. |
| Another object of a partition that is kept | The same | That catalogue shows the partition as archived, and the object that it names has just been seen. |
| An old catalogue | The same | There are four later ones, and a copy of each. |
| A salvage list | The same, of a restored cluster | The list is of an earlier cluster. |
| An object, by an upload of the same name | Attempts are never begun twice, and none begins before the leader has added to the chain, not even that of a page. | A reader compares the digest. A salvage writes under the map's name only if that object is missing. |

## On one node

| what goes | the decision | the fresh check |
|---|---|---|
| A follower's entries, at a conflict | A leader of a later term | A node [stops rather than replace](bugs/a-forked-node-overwrote-the-only-copy.md) an entry that it knows to be committed. |
| A log, as it becomes a sealed file | The published seal | Its digest is the map's, and the file is synced before the rename. A log that falls short stays until the copy is whole. |
| Bytes of a file, in a repair | None is needed | Nothing is written until it has the checksum of the footer or the log. |
| A copy of a snapshot, written again | None is needed | It differs from the state in memory, and that has its checksum. |
| A write-ahead or shared file | None is needed | What needed it is synced elsewhere, or no reference covers it and no orphan needs it. One that cannot be read is taken to need them all. |
| Files that nothing refers to, at a start | None | Sealed and shared files are never among them. Those of unknown origin are renamed, and kept. So are segments, if the write-ahead log is damaged. |

## What making the list found

- **Fixed.** The sweep deleted the objects of partitions that a restore had emptied because an ancestor was lost, and would have deleted one that only seemed to be missing.
  They now stay for as long as the partition does.
- **Fixed.** A page, and a salvage's withdrawal, could be written to a bare mount point and believed.
- **Fixed.** A salvage passed over files that the map called archived, though the store had lost them.

## A second reader

Each of these had been left, and a test showed each to delete the last good copy.

- **A release did not read an object's bytes.** The leader now rereads them, and [a release waits for that](bugs/a-release-did-not-wait-for-its-reread.md).
- **A restored cluster swept objects that were later than its map.** A restore now writes where that map ended, as the name of an empty object in `restored-from/`, and the sweep leaves what
  the old cluster began afterwards. [`tidelog dump`](bugs/nothing-read-what-was-kept.md) reads those objects. Retention does not reach those of unknown partitions.
  The test is `a_restored_cluster_keeps_the_objects_that_are_later_than_its_map`.
- **A start deleted open partitions' files if the write-ahead log that named them was lost.** They are now orphans, which take room until an operator deletes them. The shared files that their stubs
  refer to are kept for them. The test is `a_segment_whose_write_ahead_log_is_lost_is_kept`.
