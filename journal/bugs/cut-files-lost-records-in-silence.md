# Cut files on two nodes lost records in silence

**Showed as** a healthy cluster with 0 of 100 saved records, whose offsets were used again, so that a resumed reader skipped new ones. C was down, and A's and B's write-ahead files were cut short.

**Cause.** A and B both knew that they were damaged. But only a loss whose extent was known kept the group from going on.

**Fix.** A node whose folder lacks an unknown number of entries says so, until its logs have caught up. It knows that from the machine's count of its writes, or else from a file that is short or
missing, or from `--restored`. If such members are a majority, the group waits for [`node give-up`](one-lost-disk-ended-a-cluster.md), which leaves a gap in the offsets.

Refusing in every such case would stop a cluster whose third node has everything. So a loss does not count where a sound member shows that it was in touch
after the point at which the folder ends, by its watermark or by a longer log.

**Tests.** `a_majority_that_has_lost_the_end_of_its_log_does_not_go_on`, and `…_catches_up_from_the_member_that_saw_it`.

**Cost.** A cluster whose folders are all put back from backups, and a damaged group of one, now need the command. No format changes.

**Left.** If the sound member saw the first of the lost writes and missed the last, the group goes on without those. After a boot nothing says how far the lost writes went.

**A second reader** showed what is left, as a `known_issue_…` scenario in `doubt_left.rs`.
