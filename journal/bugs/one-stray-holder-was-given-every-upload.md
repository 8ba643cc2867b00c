# One stray holder was given every upload

**Found by** a second reader, with a scenario in which one voter of three stays on a replica of the bucket. A partition was uploaded 78 times in a minute and never archived, so nothing after it would have been restored.

**Cause.** The stray's uploads work, so it reports no error. The leader finds each object missing, and the controller then chooses the same holder by the same rule. Earlier tests took the replica away after a few seconds.

**Fix.** Once a partition is late, its able holders draw lots for each attempt. That needs no memory of who has failed, so a change of leader loses nothing.

**Tests.** `one_other_voter_is_enough_for_the_second_look`, `a_holder_that_sees_a_replica_of_the_bucket_is_not_given_every_upload` and `a_long_lineage_is_archived_past_a_holder_that_sees_a_replica_of_the_bucket`.
Each fails without the fix. The last two also run below version 3.

**Cost.** Such a partition waits for 24 catalogues first. A late backlog is shared out by lot and not by the holders' queues, within the same limits for each.
If the leader and one holder see the same replica, the lots come to that holder in the end. The files are then released to the replica, where the other choice would have stalled.

**What is left.** The leader does not upload while another holder can, so a stray that is the only other holder still stops its stream:
`known_issue_archiving_goes_on_while_the_only_other_holder_sees_a_replica_of_the_bucket`. So does a stray whose fellow holder is slow, for as long as that lasts.

And if the leader is the stray, it goes on leading, and the real store gets no catalogue: `known_issue_archiving_goes_on_while_only_the_leader_sees_a_replica_of_the_bucket`.
It could hand over when most voters do not find its catalogue. That was not built: a leader that alone sees the real store would do the same, and two nodes on one replica then release files to it. A stop would become a loss.

**A second reader** found no way for the lots to release a file on one node's word: `late_partitions_are_not_released_to_a_replica_of_the_bucket_that_only_the_leader_sees`.
But while the leader is the stray, the others upload each waiting partition again and again, and nothing sweeps the real store. Six partitions left 222 objects there in 30 s of that scenario, and 348 below version 3.
