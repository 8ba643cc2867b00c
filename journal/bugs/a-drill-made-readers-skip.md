# A drill made readers skip records in the real restore

**Found by** a tester. A reader met a trial restore from a copy of the store, and passed its jump. The operator then salvaged, and restored for real. That cluster took the reader's place, and it never got the ten records that only this had kept.

**Cause.** Any offset that a restore had jumped over was taken for "past the parent", whichever history it was from.

**Fix.** A checkpoint that is taken in a restored cluster names that cluster, and is valid only there and in [its descendants](clients-deserted-their-cluster-for-a-drill.md#a-client-that-reached-only-the-drill).
A running reader follows only a cluster that has replaced its own, and fails if it began in a drill and finds only another restore. The name is a needless edge between two runs, as the date is, so earlier builds read past it.

**The first fix** went by distance, and is now kept only for the first place of a checkpoint that names no cluster: [`strays.rs`](../../crates/client/src/machine/read/strays.rs).
It fails if that is less than 2^39 below its partition's start, and over 2^39 beyond the end of that one's only parent. That missed a drill of over a day and a half before.
And it stopped the readers and groups of a restored cluster that had gone back to a backup twice, though they had missed nothing.

**Tests.** `a_checkpoint_of_a_drill_is_valid_only_there_and_in_what_is_restored_from_that` and `a_reader_goes_on_when_a_restored_cluster_has_gone_back_to_a_backup_twice`. Of the first fix, `a_place_in_a_drill_is_an_error_in_the_real_restore`.

**A tester** found that `consume` printed such a checkpoint with the real cluster's name before it refused it, so that the next run skipped. And `group reset` and a member's `start_from` took it unchecked.
Now a place gets the name only once it has passed, and both of those check it: `a_drills_checkpoint_from_an_earlier_build_is_not_passed_on_as_a_valid_one`.

**Cost.** A restored cluster's tokens are about 20 characters longer. A reader gets the error even if the drill had kept as much as the real restore, since nothing says what it had.

## The log named the slot's end

**Found by** an independent test of that fix. The node's log said that the drill may have lacked records below the slot's present end, and a consumer that was moved there skipped 100.
The log now names an offset only if the consumer's lies in one of this cluster's jumps. It costs nothing. **Test:** `test_a_place_in_a_drill_skips_no_record_of_the_original`.

## What is left

- An earlier build's checkpoint has only the first fix, and none if an earlier build resets a group to it: `known_issue_a_place_in_a_drill_of_days_before_is_accepted`. Nothing in it can tell.
  So has one that is taken in a cluster which an earlier build restored. Kafka's and Kinesis's consumers are not checked, nor release 0.2's readers.
- The same goes for [a later backup](a-later-backup-made-readers-skip.md).

**A tester** then had a reader's own place refused. One that stopped within a batch put every hash at that batch's offset, even those of another partition, which had jumped further.
They now stay where they were: `a_place_within_a_batch_puts_no_other_hash_in_its_jump`, which fails if they do not. An earlier build's `consume` can still leave such a checkpoint, which is then refused.
