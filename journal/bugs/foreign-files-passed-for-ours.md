# Foreign files passed for ours

**How it showed.** With another cluster's `sealed-1` on one node, 12 of 30 readers got that cluster's records, and the cluster was healthy. One `wal-N` of a peer
made a node take the peer's id, and exit at every start.

| cause | fix | test |
|---|---|---|
| Only copies and uploads were held to the map's ending, with its digest. | Reads, counts and the scrub are too. A file that fails becomes an orphan, and ours is copied. So does a sealed file of a partition that is still open, whose replica then catches up. | `another_clusters_sealed_file_is_neither_served_nor_deleted` |
| The id in the write-ahead log was believed over the manifests'. | A file in which replay meets another id counts as lost. Manifests that disagree, or that know none of the files, count as lost instead. | `another_nodes_file_does_not_change_whose_folder_it_is` |

**Cost.** One ending in memory for each sealed file. No format changes.

**Left.** A foreign write-ahead file that holds no id is not told from ours, though it changes no id and the gap before it demotes every log. A foreign `segment-P` is found
by the check after a start, and could be read before that if its chunks' indexes had exactly our sizes. Closing both needs checksums that are seeded by the node and the cluster.
