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

## Four more, staged by hand

The first two were left over from the above. The other two came from asking when a log that has a majority is still not the end of its keys.
Each scenario failed before its fix.

| cause | fix | scenario |
|---|---|---|
| The third fix needs a catalogue from after the restart. A cluster that was lost before it had written one was restored with "no saved record is lost". | A salvage marks the folder before it publishes its list. A node that finds the mark publishes a later, empty list before it starts. | `a_cluster_goes_on_after_a_salvage_and_is_lost_before_its_next_catalogue` |
| An old folder shortened a parent in mid-reshard, and its child was kept. So a key had a gap. | `Open` carries the parents' endings, and not only the offset after them. A child is kept only if its parents' logs have those digests. | `an_old_folder_shortens_a_parent_whose_child_has_opened` |
| Only the frozen parent of a merge was salvaged, so the merge was rolled back and that parent passed for whole. The child had saved its keys. | A frozen parent is only as sure as its coordinator. | `only_the_frozen_parent_of_a_merge_is_salvaged` |
| Followers had a seal in their logs, and no salvaged map had the reshard. The partition passed for whole, and its child was not missed. | A log that has stopped for a reshard that the map has not heard of is listed as a loss. | `no_salvaged_map_knows_of_the_reshard_that_sealed_a_log` |

A fifth was found by reading, and has no scenario. A reshard was settled by the best log even if that could not be uploaded, and the parent was then
empty and not listed. Such logs are now passed over.

For the first, the node could have deleted its list. But a write of the list that had timed out may land after the deletion. It could also have
withdrawn in the background, but it must acknowledge nothing until then, so it may as well not start. For the second, comparing the child's
first offset with the parent's end needs no new field, but says nothing of the shorter parent of a merge.

**Left:** a restore tolerates one old folder in each partition. If copies of *all* the folders are salvaged, and the nodes themselves run on and are
lost before their next catalogue, nothing can tell. And what was uploaded for a salvage that was then withdrawn stays in the store until a restore.
