# Files were released to a replica of the bucket while a voter was away

**Found by** a review of bfbccf96, which judged that [the known issue](a-leader-released-files-to-a-replica-of-the-bucket.md#what-has-no-fix) had a fix left.

**How it showed.** Two voters saw a replica of the bucket, and the third was down or could not use the store. Every holder deleted a file whose object the real store never had.

**Cause.** One other voter's word was enough for a release or a page.

**Fix.** Every voter must find that very object. If any of them sees the real store, that then has it. While one is down or cannot look, the controller asks for no release, and a holder that leaves passes its files on.
A voter that has not answered for six rounds counts as unable, and `status` names it.

**Tests.** `nothing_is_released_to_a_replica_of_the_bucket_that_every_voter_which_answers_sees` was the expected failure. [Five others changed](../changed-tests.md#releases-beside-a-voter-that-is-away).

**Cost.** With no spare node, a dead voter makes the disks fill to nine tenths, and the map keeps those partitions. A node that leaves meanwhile has its files copied.

## What has no fix

The rule was also tried with no exception. One dead node of three then stops all writes as soon as the disks are full, which breaks the promise that a majority goes on:
`full_disks_let_files_go_though_a_voter_is_dead` fails so under its mutant. So a disk that is nine tenths full lets files go on one other voter's word, as before, and by then `status` has long warned.
So does a partition that no holder can serve. The nodes that are up get the same answers whichever store they see, so no rule keeps both promises:
`known_issue_full_disks_let_files_go_to_a_replica_of_the_bucket_that_every_voter_which_is_up_sees`. Nor can anything tell if all the voters see the replica. A voter of release 0.2 cannot be asked.

**A tester of this fix** found that small partitions fill the map long before the disks. With one dead node of three, new streams and splits were refused, and the heap passed `--memory`.
So the wait also ends while the map has half of its share: `a_dead_voter_does_not_make_the_map_outgrow_its_share_of_the_memory`. The warning had advised a drain, which three nodes refuse.
