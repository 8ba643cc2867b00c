# The last copy of a file was chosen unseen

**Found by** a tester of bfbccf96.

**Showed as** a whole stream that could not be read after `stream configure --replicas 1`. The copy that was kept of a sealed file was on a node that had died a second before,
or had a flipped bit that the scrubber had yet to reach. The two good ones were deleted.

**Cause.** Spare holders were dropped once the keepers "had the file", which meant only that a report of the last two seconds had not said otherwise. A move is safe with that, since its new holder
has just read every byte. A lower count has no new holder.

**Fix.** The lower count is committed first, also for a file that is being moved, and only later reports count. While a file is about to be left with one holder, each holder reads its copy through, and
vouches for nothing until then. Damage that it finds is repaired from the others, or another holder is kept. That rule is read from the map, so it outlasts a restart.

Where two copies or more stay, they are not read: one bad copy then loses nothing.

**Tests.** `a_copy_is_read_through_before_it_becomes_the_last` and `the_last_copy_is_not_left_to_a_node_that_has_just_died`.

**A second tester** found that this missed every partition that was open at the command. Those roll, and their replicas vouched for their logs in the second and a half before they made files of them.
Such a replica now counts as a file to check: `an_open_partitions_copy_is_read_through_before_it_becomes_the_last`.

**Cost.** Going down to one replica reads all of the stream's history on every holder, at up to 256 MiB/s. The cluster is not healthy meanwhile, and those nodes' uploads and moves wait.
A file of a stream with one replica is also read again when it is moved.
