# Old releases and restores: a second look

A review of bfbccf96 proposed a fix for each of these known issues. One was built. The others were worked through on paper, and each would break more than it mends.

**`dump` printed another cluster's records** for an orphan segment from before version 3, whose stubs have no checksums. It now counts those entries as missing, and says that `--own-shared-files` takes them.
The test is `a_segment_from_before_version_3_takes_no_shared_files_unasked`, which was the expected failure. It costs a flag to rescue an old orphan.

| issue | proposal | why not |
|---|---|---|
| An old key gets a second slot before the upgrade has read its topic | Refuse unknown keys until then | Every key of an old topic is unknown, so its writes would stop for hours, in every upgrade. |
| A claim outlives an interrupted read | Ask every slot, and revoke there too | An empty `Leave` does ask that. But it would then revoke claims in topics that have no native record, and revoking can reorder a producer without an id. So every such upgrade would risk what now takes an interruption and an expiry. |
| A young group begins anew after a restore | Refuse to start an unknown group at the end | Nothing says when the last such member has come back, so it would be refused for good. Kafka's consumers choose the end by themselves, and need not tell the group. |
| A paused member brings a deleted group back | Stop it with an error | It is the same member as one whose group was lost, which must go on by itself. It skips nothing as it is. |
| A checkpoint of release 0.2 is accepted by another cluster | Refuse it unless its caller vouches | Every stored checkpoint would stop working at the upgrade, and its caller knows no more than the token does. |
| Below version 3, one change of settings undoes another | Refuse changes until the upgrade | An operator could not raise a retention during an outage in mid-upgrade, and old clients would do as before. |
| Retention waits for lost history after a restore from 0.2 | Stop waiting when a read fails | An object may be put back, and its records then expire before anything knows where their slots ended. Consumers would skip in silence. It needs an operator's word, and no command takes that while no heir waits. |
| Frequent elections keep files while a voter has no store | Carry the wait over to the next leader | That voter may have disagreed with a leader in between, and files would be released to a replica of the bucket. Only a new message could say so. |

The last two now have expected failures: `known_issue_retention_waits_for_a_read_of_history_that_is_lost_later` and `known_issue_frequent_elections_keep_files_while_a_voter_has_no_store`.
