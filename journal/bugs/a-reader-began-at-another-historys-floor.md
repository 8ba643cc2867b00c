# A reader began where another history's retention had got to

**Found by** the simulator's random search, with `--going-back --exactly-once` and seed 9400523.

**How it showed.** After a backup was put back, a read from the earliest record left out the backup's oldest partitions, with no error. The records were still stored.

**Cause.** A node with a later folder had just started. In the 6 ms before it heard the others, it told the reader where its own history began, after a retention that the backup had undone. The reader then waited for a leader of the new history, and kept that answer.

**Fix.** A reader asks where the stream begins last, once a leader has answered through its entry node. Nodes of different histories pass on no calls. To have a starting node refuse the question would not cover one that is cut off.

**Cost.** A read from the earliest record takes one more round trip to open.

**Test.** `a_reader_that_opens_across_a_change_of_history_begins_at_the_new_ones_earliest_record`.

## What is left

A reader that has opened wholly in the old history keeps that history's start, as any running reader keeps its place. So can one that gives up waiting for a leader, or changes to such a node just before its last question. It misses only offsets that the old history had deleted.
