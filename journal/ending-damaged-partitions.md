# Ending partitions that are damaged or partly restored

**The problem.** Four expected failures showed partitions that could be neither read nor ended: a file damaged alike on every holder, holders that all had a longer file than the ending,
an open partition whose only file was on a node that was no replica, and a released partition whose object was gone. But for the last, their readers waited without an error.
`force-seal` could cut only a log, and counted only replicas.

## A sealed file is read as the log that it was

[One reader](../crates/storage/src/store/shortening.rs) replays a file up to its first damage, by its footer or else by scanning. It tells the controller how much is intact, and later makes the shorter file.
That takes the old one's name only if its digest is the ending's, and only once the other records have been set aside. So it needs no new state in the map, and mends a holder that returns with a longer file too.

| option | why not |
|---|---|
| turn the file back into a log, and reuse the forced seal's code | The whole file would pass through the write-ahead log, and a start takes a sealed file to have replaced its log. |
| leave a hole, and keep the records behind the damage | Offsets are dense, and a copy is checked by one digest of all its blocks. |
| keep the old file as an orphan | An orphan pins its shared files, so deleted streams would still not be erased. |

None of those was built.

## When is damage beyond repair?

Copies that are damaged in different places look the same as hopeless ones until they have mended each other. So the archive reports [a dead end](../crates/archive/src/dead_end.rs) only after tries over 3 s have gained nothing,
and one more has searched everywhere from the start of the file. A repair otherwise begins where a read failed, and could leave earlier damage unmended, which would shorten what is kept.

A holder that is silent counts only if the map says that it is down. Otherwise two holders that were merely cut off from each other would both have offered a start.
A reader fails only once every holder has said so. At first a change of holders began the wait again, which only delayed the command when a dead holder was replaced.

## The other cases

- An open partition that has a leader is rolled. A forced seal would have made its unconfirmed records `unknown`, and rebuilt its tables from before the damage.
- An archived partition is served from its object, and is never cut.
- Another node's file counts towards a forced seal only if no replica has anything. Otherwise the replicas' logs may have parted from it after the backup.
- A page of the map never changes, so the map lists the paged partitions whose objects were given up, and amends what it reads of them.

The tests are in `scenarios/beyond_repair.rs`, and at the end of storage's `erasing.rs`.

## What is left

- A damaged object is given up whole. To keep its start, a node would have to fetch it, and upload a shorter one.
- A partition with both a damaged object and damaged files cannot be ended.
- [Records that no copy shows to be committed](bugs/a-salvage-of-copies-left-out-saved-records.md) are still set aside.
- A file without a footer cannot be checked against the ending's digest. If it is also another cluster's, with the same number and the same first offset, its start could be offered to the operator.
  A child's log opens with its parents' digests, so it is now refused if the map has others at the same offsets: `a_file_that_other_parents_have_opened_has_no_intact_start`. Without such a parent, no byte of the file depends on its cluster. Its dates would only be a guess, which a wrong clock would turn into a loss.

Since then each log [names its cluster](object-store/after-a-restore.md#whose-file-is-it).
