# More ways in which the longest log could not lead

All were found by the random search, and follow on from [the partly cut off node](partly-cut-off-node.md).

**A stalled node that had nothing to write.** After a start, a replica asks the others how long their logs are. It then
votes for no log that is behind the best answer, unless the holder of that best log says that it cannot win. A holder said
so once a write *of that group* had waited for a second. But the fix for [slow disks](elections-outran-slow-disks.md) keeps
a node from standing while its disk is behind, so it wrote nothing, and said nothing. That was 6 of some 40,000 seeds. Now
the askers go by what the link says of the node's disk. A replica whose replay waits for a damaged entry says that it cannot
win, too. Scenario: `restarted_voters_can_hear_a_longer_log_on_a_stalled_disk`. With five replicas, the holder may be well
and reach a majority only by counting a stalled node. That is no longer counted:
`the_longest_log_reaches_a_majority_only_with_a_stalled_disk`.

**A leader that could not read its own log.** Its one follower lagged, the entries were damaged, and the good copy was across a cut link.
It kept the lead, and the search had left this pair of faults out. It now resigns, and for two seconds neither stands nor is waited for.
The exception is gone from the search. Scenario: `a_leader_can_neither_read_nor_repair_what_its_only_follower_lacks`.

**A majority that counted a replica which may not vote.** With five replicas, the holder reached two others. One had a copied folder, so it had
to hear every member first, and a cut link kept it from one. The holder still said that it could win, and the other waited for it. That was one
seed in some 60,000. A doubted replica now says, when it asks, what the least log is that it would back, and the holder does not count it
unless its own will do. Scenario: `the_longest_log_reaches_a_majority_only_with_a_replica_that_may_not_vote`.

We first tried a rule for all such cases: a holder that has failed its trial votes for 1.5 s says that it cannot win. The scenario
`the_only_observer_restarts_and_forgets` then lost a saved record, because the holder's requests were merely being lost. We took it out.

## Is it safe not to wait?
A review asked that, since the design said never to vote for a log behind the best answer.

- With honest disks it is plain Raft. With any sign of a rollback every answer counts, as before.
- That leaves a rollback with no trace, and a holder that answers but cannot lead. P4 forbids waiting for its whole log, whose tail may never
  have been committed.
- But ignoring that holder altogether gave up more than P4 asks. It may *know* that an entry is committed, and then a majority of honest
  disks has it, so waiting for it costs them nothing. A scenario lost a saved record in this way:
  `a_member_that_cannot_be_elected_knows_of_a_commit_that_the_majority_lacks`.

So an answer now gives the last entry known to be committed, and that counts whoever reports it. That left an entry whose holder had
not yet noted the commit, which [it now passes on](a-holder-that-could-not-lead-kept-its-tail.md).

## When the record is lost all the same
The holder comes back to a group that has committed other entries in the same places. The library answers an append below its own commit
without comparing terms, so nothing made that replica stop serving the old records. Once it ran into an unrelated assertion. It now compares
every append with what both sides call committed, and stops with a message. The audit's `documented-loss` checks that.
