# A producer waited for the dead holder of an archived partition

**Found by** the random search, in seed 7328228 of `d284fc1e`. A stream went from one replica to three, and the cluster was healthy. One machine was then lost, and two writes were not answered in 5 s.

**Cause.** Their producer had to ask a sealed partition which of its records that had stored. The partition was archived, and so had kept its single holder, on the lost machine.
Nodes asked its object only once it had no holders at all.

**Fix.** A node also asks the object if the partition is archived and it reaches no holder. If that object is bad, the producer waits for the holder as before, and is not told that its records are unknown.

**Test.** `a_producer_in_doubt_does_not_wait_for_the_dead_holder_of_an_archived_partition`, which fails without the fix, as that seed does.

**Cost.** A read of the store for each such question.

**Not tried.** Whether a reader of such a partition waits for the holder too.
