# Holders' footers named different parents

**Found by** the simulator's random search, with `--exactly-once` and seeds 8200672 and 9316211.

**How it showed.** Two holders had files of one partition with the same records and different bytes. Replicas repair each other byte for byte.

**Cause.** A footer names the partition's parents, as the map has them when the file is made. A holder that made its file only after that parent was absorbed named the absorber.

**Fix.** The footer of a topic's partition names no parents, if the partition was planned at version 5. No reader uses them. The map notes its last partition at the switch, since a holder may make its file on either side of that. To put off absorbing until the children have their files would not cover an old disk.

**Cost.** One more field in the map. Partitions from before the switch can still differ, since their files must match release 0.3's.

**Test.** `a_file_that_is_made_after_its_parent_was_absorbed_is_the_same_as_the_others`.
