# Compaction deleted the objects that a backup of the nodes named

**Found by** an independent test of backups. One key was written again after a backup of one instant. Going on from that backup, none of 1,000 keys could be read, and `force-seal` could only give them all up.

**Cause.** The backup names a released partition's object, which the next round replaces and the sweep deletes. Nothing could use the new one.

**Fix.** `force-seal` now asks the nodes about a released partition too. One that has found the object bad looks for the earliest whole object that spans the partition, which may be an absorber's, and makes a draft of it. The partition gets holders again, and is archived anew. It is a new entry of the map, so it needs version 5.

**Cost.** A new entry of the map, at version 5. A rescued partition takes room on nodes again, and is uploaded again.

**Test:** `a_backup_whose_objects_a_later_round_has_replaced_is_rescued_from_that_rounds`. The script that found it expects the keys back without a command, so it passes only with `force-seal --keep-to` added.

| option | why not |
|---|---|
| keep every generation, or keep them for a set time | It frees no space, and nothing says how long backups are kept |
| take the later generation unasked | A key that the lost history wrote again has no value in it. A bucket with versions can give back all of them, and that must not be ruled out in silence |

**What is left.** Those keys have no value. A partition that is in a page of the map is not rescued, and neither is an object whose footer is over 1 MiB.

**A tester of that fix** found that it [brought back an aborted transaction](a-rescue-brought-back-an-aborted-transaction.md).

## Why a released partition has no fix

A backup is made outside the cluster, at any time, and is kept for any time. So the cluster runs just the same with one as without. Without one, it must free a superseded record's object, which is promised. Once the partition is released, that is the record's only copy, and in the backup's history it is its key's latest.
So either the space is never freed, or the nodes have the record. Both were built:

| attempt | the backup | what broke |
|---|---|---|
| the sweep keeps every generation | has every key | `a_topic_is_compacted_across_splits_merges_and_rolls`: the store keeps 1,382 records for 162 live ones. A set time would break that promise for that long, and still lose an older backup |
| no compacted topic is released for its age | has every key that the nodes held | The same test: nodes keep the files that `--local-retention` tells them to delete |

**The second is now the default.** A compacted topic is released for its age only if it has been given another local retention. The map cannot tell 4 h that were asked for from the default, and release 0.3's clients could not read a new field. Storing them as a nanosecond more worked, and was left out: it gives one value a hidden meaning, only to free disk sooner.

**Cost.** Nodes hold all of such a topic, as they do without a store, until a disk is nine tenths full.

**Test:** `by_default_a_backup_of_the_nodes_has_all_of_a_compacted_topic`.

## After a restore

**Found by** an independent test of restores. With default settings, a backup of a restored cluster had none of a compacted topic's 100 keys once 90 had been written again.

**Cause.** A restore leaves every partition released, and nodes got one back only if a round changed it.

**Fix.** From version 5, a family that is due no other round gets one that only *fetches* its released partitions: it writes each as a new generation, and drops nothing. That also mends what a drain, a full disk or a time without compaction has released.
The object that it replaces stays until a later round rewrites the partition. Otherwise the fetch itself would spoil an earlier backup, such as one from before the upgrade.

**Cost.** Such a topic is read and uploaded once more after a restore or a drain, and the store has it twice until its next round. A backup that is made before the fetch has ended is no better than before. Nothing is fetched to a disk that would be over four fifths full.

**An independent test of that fix** found three bugs. Only the first object was kept, so a second fetch deleted one that a backup named. And a disk of under 3 GiB fetched and released the topic in turn for ever. Fetches that ran together filled every disk, and held other streams' writes for 4 s.
Every such object now stays, a small disk keeps half its room, a partition is fetched at most four times, and one fetch runs at a time. Only that test's own script shows the second.

**Tests:** `a_second_fetch_spoils_no_backup_from_after_the_first`, `after_a_restore_nodes_fetch_a_compacted_topic_so_that_their_backup_is_whole` and `fetching_a_compacted_topic_spoils_no_earlier_backup`.

## A set time after all

Once nodes kept compacted topics by default, few objects were left to keep. So they [now stay for a week](../object-store/after-a-restore.md#what-a-backup-names).
