# A saved record was lost beside a node that had it, and could not lead

**Showed as** a new record at a saved one's offset. A and B had saved it, and B went back to a snapshot with its memory. A was up, and told B that its log was longer.
But A's disk was full or stalled, or it was linked to too few of five replicas.

**Cause.** Nobody [waits for a log that cannot lead](longest-log-could-not-lead.md#is-it-safe-not-to-wait), beyond what that knows to be committed. Only a holder that was in doubt, or whose vote a candidate asked for, passed its tail on.

**Fix.** A replica that has just started, and hears of such a log, [asks for its tail](../../crates/consensus/src/group/tail.rs). It backs no shorter log until that has come, or it has asked four times.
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

Three narrower cases were not tried. A tail that would overwrite entries is not taken once a later term has begun, and none is passed beyond a change of the metadata group's members.
And a replica asks only while its inquiry lasts, so one whose memory came back from long after its start asks nobody.
