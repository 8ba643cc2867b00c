# Two generations of a partition had one ending

**Found by** the simulator's random search, with `--exactly-once` and seed 8201341.

**How it showed.** A node came back with an old disk, and kept another file of a compacted partition than its other holders had. No record differed, but the tables could, and replicas repair each other byte for byte.

**Cause.** A node tells an outdated file by its ending. A partition that absorbed only empty ones could get a new file with the same ending.

**Fix.** A partition absorbs others only if that moves its end. The controller plans so, and no format changes. To count generations in the ending would have changed every file's footer.

**Cost.** Empty partitions stay in the map until one with records follows them by a roll.

**Test.** `an_old_disk_comes_to_have_the_same_file_of_an_empty_partition_as_the_others`.
