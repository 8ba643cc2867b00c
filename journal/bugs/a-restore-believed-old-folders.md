# A restore believed old folders

**Found by** the simulator, about once in 6,000 seeds: a saved record was missing after a salvage, and the restore did not say so.
In all five seeds that were traced, one folder was not salvaged, and another came from a backup or had a clone.

| cause | fix | scenario |
|---|---|---|
| A folder's list was named by its node, so an old clone's replaced the real one's. Records that had been uploaded were dropped. | Each salvage has a list of its own. The restore takes the best log of any, and counts a node once. | `an_old_copy_of_a_folder_is_salvaged_after_the_folder` |
| A folder from an old snapshot looks intact. With one that lagged, it made a majority that lacked the records. | They cannot be had, but it must be said. A partition is passed in silence only with one folder more than a majority, or all. Otherwise it is listed as lost if a folder is old. | `one_of_two_salvaged_folders_is_from_an_old_snapshot` |
| Found by reading: lists still counted after their nodes had been started again and had saved more. | A list has its folder's boots, and counts towards a majority only if the node's latest boot in the map is among them. | `a_cluster_goes_on_after_a_salvage_and_is_lost_later` |
| Found by ending every seed in a salvage: a loss was told from the end of the best log. A deposed leader's ends in records that were never saved, and others were saved at those offsets. | It is told from where that log is known to be committed. | `only_a_deposed_leaders_folder_is_salvaged` |

The other way to fix the second was what running nodes do: compare peers' watermarks, and take `--restored` and `--strict-recovery`.
That misses a snapshot which no surviving peer can expose, and needs the operator to remember two flags in a disaster. Counting needs neither.
What is kept still goes by a plain majority, so honest folders lose nothing.

**Left:** the third fix needs a catalogue or a list from after the restart. If the cluster is lost within seconds of it, the old lists are
believed. And if an old folder shortens a parent whose split or merge was under way, its children are still kept, so a key may have a gap
in the range that the restore lists.
