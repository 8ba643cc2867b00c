# A producer waited for the dead holder of an archived partition

**Found by** the random search, in seed 7328228 of `d284fc1e`. A stream went from one replica to three, and the cluster was healthy. One machine was then lost, and two writes were not answered in 5 s.

**Cause.** Their producer had to ask a sealed partition which of its records that had stored. The partition was archived, and so had kept its single holder, on the lost machine.
Nodes asked its object only once it had no holders at all.

**Fix.** A node also asks the object if the partition is archived and it reaches no holder. If that object is bad, the producer waits for the holder as before, and is not told that its records are unknown.

**Test.** `a_producer_in_doubt_does_not_wait_for_the_dead_holder_of_an_archived_partition`, which fails without the fix, as that seed does.

**Cost.** A read of the store for each such question.

## A second reader

**Readers waited too,** until the dead holder's files were released, which takes over 30 s. Now, once the map calls all of an archived partition's holders silent, it offers readers three other nodes, and those read the object.
If that is bad, the reader waits for a holder and gets no error. Tests: `a_reader_does_not_wait_for_the_dead_holder_of_an_archived_partition`, which fails without this, and `a_reader_waits_for_the_holder_if_the_object_is_missing`.

No object that was missing, cut short, flipped in any of eleven places or another cluster's gave a wrong count, at version 2 or 3: `no_object_gives_a_producer_in_doubt_a_wrong_count`.
One that was [overwritten after its footer had been read](an-overwritten-object-gave-anothers-records.md) did.
