# A saved record was lost beside a node that had it, and could not lead

**Showed as** a new record at a saved one's offset. A and B had saved it, and B went back to a snapshot with its memory. A was up, and told B that its log was longer.
But A's disk was full or stalled, or it was linked to too few of five replicas.

**Cause.** Nobody [waits for a log that cannot lead](longest-log-could-not-lead.md#is-it-safe-not-to-wait), beyond what that knows to be committed. Only a holder that was in doubt, or whose vote a candidate asked for, passed its tail on.

**Fix.** A replica that has just started, and hears of such a log, [asks for its tail](../../crates/consensus/src/group/recovery/tail.rs). It backs no shorter log until that has come, or it has asked four times.
The tail is [the append that its leader could have sent](an-old-disk-voted.md#a-second-reader), as before. The request is a report that answers no inquiry, which older builds ignore, so no format changes.
We had written that a hung disk has no fix. That was wrong, since such a tail is still in memory.

**Tests.** `a_holder_that_is_linked_to_too_few_passes_a_saved_record_on` and `a_holder_whose_disk_is_full_or_stalled_passes_a_saved_record_on`. Both lose the record without the fix.

Three tests changed. `a_member_that_cannot_be_elected_knows_of_a_commit_that_the_majority_lacks` and the known issue's took any leader for one that lacks the record, and that leader now has it.
Both now hold the tail up, and demand what they did. In `the_only_member_that_reaches_a_majority_needs_the_vote_of_a_longer_log`, the variant with restarts now gets the tail by asking, and expects that mark.
The mutant of a holder in doubt that passes nothing on survived its old test for the same reason, and now names one that it fails.

**Cost.** An election just after a start takes a round trip longer if there is such a tail, and about 0.4 s if it does not come.

## What is left

The record is still lost if the tail does not come in that time: `known_issue_a_snapshot_loses_a_record_whose_only_holder_can_neither_lead_nor_pass_it_on`. Some limit there must be.
B and C have the same disks and inputs as when no disk went back and the entry was never committed, and then they must go on within five seconds.

**No limit was then tried.** The known issue's record was kept, but the group waited for as long as the tail could not come, which may be for ever. Three scenarios in which no disk goes back had no write answered in five seconds:
`a_leader_can_neither_read_nor_repair_what_its_only_follower_lacks`, `a_longer_log_reaches_a_majority_only_with_one_that_is_longer_still` and `a_tail_that_was_asked_for_arrives_after_the_election`. It was undone.
What stays is that only requests which bring nothing are counted, so a long tail is no longer cut off after three pieces: `a_long_tail_is_waited_for_while_it_comes`.

Three narrower cases are left, and the first two would need that same wait. A tail that would overwrite entries is not taken once a later term has begun, and none is passed beyond a change of the metadata group's members.
And a replica asks only while its inquiry lasts, so one whose memory came back from long after its start asks nobody, unless [its clock shows the gap](a-resumed-process-went-on-as-it-was.md).
`known_issue_a_snapshot_whose_inquiry_is_over_asks_no_holder_for_its_tail` shows that.

## A second reading

It found no way to break Raft's safety.

**By test.** `a_tail_that_was_asked_for_arrives_after_the_election` delivers the tail after other entries have been committed in its place, to a member that leads, has lost its majority, or has restarted. It passed on 150 seeds.
`members_restart_and_ask_for_tails_that_are_held_up` strands leaders of a partition and of the metadata group, among five, under traffic. It passed on 40. A random search of 3,000 fresh seeds had no failure.
Five replicas [could elect nobody beside a bad disk](five-replicas-elected-nobody.md), which this fix gives one more way into. That failed with the asking switched off too, and is fixed unless the logs conflict.
The fix's mutant survived the test that it named, and now names the one that it fails. [The changed tests were checked](../changed-tests.md#three-tests-of-a-holder-that-cannot-lead).

**By reading only.**

- The tail is a prefix of one leader's log, whether or not its holder is in doubt or has gone back. It overwrites only in a term that the asker has not left, as that leader could. In a later term it only lengthens, and is not acknowledged.
- It carries no commit and no change of members. An ack goes to a replica that can no longer lead in that term.
- Release 0.2 drops a report whose id is not its inquiry's, and never asks. A newer asker waits out its four requests. No mixed cluster was run.
- The wait is bounded, since all holders share one count. It ends as the fourth request leaves, so a tail has 0.3 s, and the documents had said 0.4.
- That is three answers of about 256 kB, and fewer on a slow link. A longer tail may be passed only in part. Requests are also used up while the asker still believes in a leader. Both are cases of the known issue.
