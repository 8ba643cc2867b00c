# A lost object was not uploaded again, and `status` was healthy

**Found by** a tester of [the fix before](readers-waited-for-a-holder-with-a-bad-file.md).

**How it showed.** An archived partition's object was deleted while one holder lacked its file and the other was paused. Both then had the file, and the object stayed away, for hours. A restore lacked its records.

**Cause.** The leader spared the objects that no holder could replace by a list, which was renewed only when something was to be released. And it looked for held objects only once after an election, so it neither
came back to one that it had spared, nor ever missed one that nobody read.

**Fix.** The list is gone. The leader remembers each object that it has found bad, and offers the map to forget it in every round. That is proposed only if a holder says, at that moment, that it has the file.
And every twelfth round it lists the objects that nodes still hold, unless a voter disputes its store.

**Tests.** `a_bad_object_is_uploaded_again_once_a_holder_that_has_the_file_is_back` and `an_object_that_nobody_reads_is_missed_and_uploaded_again`.

**Cost.** About one listing a minute for each thousand partitions that nodes hold.

## A partition with one holder

A tester of this fix took an object away for 30 s, whose only holder had rot that nobody had met. The new look made the map forget it, the upload failed, and to put it back no longer helped.

| option | outcome |
|---|---|
| Have that look only name the object in `status`. | Built first. A restore lacked the records until an election or the release, and those two still forgot the name too early. |
| Upload under a new name, and keep the old until that has worked. | Worked through, and left. The sweep takes any other object of an archived partition for a failed upload's, and a release or a page could overtake the upload. |
| Have the holder [write the same object under its old name](../../crates/tiering/src/rewrites.rs). | Chosen. The map does not change, and every catalogue is right again at once. |

The holder first makes the whole object without sending it, and goes on only if the digest and the sizes are the map's. It never overwrites, since after a takeover the name may hold another history's object.
If the name is taken, or this build lays the object out otherwise, it says so. Only then, with the file known to be sound, does the map forget the name. All three looks go this way.

**Tests.** The three of a sole holder in `lost_objects.rs`, with a mutant.
