# Retention overtook a start from a time

**Found by** a review of bfbccf96, as a lead. On a stream whose retention moved every second, `consume --from 1h` failed 28 times in 619, saying that a checkpoint had expired. `--from earliest` never did.

**Cause.** A time before all that is kept was searched for in the oldest partitions, and gave their first offsets. Retention could take those during the search, or before the reader began.

**Fix.** A search that retention overtakes begins again. A time that no kept record is before starts a reader at the earliest, which follows the floor until it has delivered something.

An independent record of clients' requests later found that a search which was overtaken until its timeout still said that a checkpoint had expired. It advised a healthy group to reset itself: 12 starved members of 42. That is now a timeout, which `consume` waits out.

**Test.** `a_search_for_a_time_begins_again_if_retention_overtakes_it`.

## A time just above the floor

A time that some kept record was before still gave a plain checkpoint, and that expired if retention took any of its partitions as the reader began. An independent test had 44 of 590 reads near the floor fail so, and the lead stayed untraced.
The first guess was that it was [a new group's fault](a-new-group-was-born-expired.md), since 830 reads from a time had not failed. Those were from before all that was kept.
With 16 partitions that rolled ten times a second, 40 of 133 reads from 11 s ago failed before their first record, and none of 114 from an hour ago, which had missed more.

The error was true, in that records from after that time had gone. But the same command would have succeeded a moment later, with just the records that were left.
So a start from a time now follows the floor as the earliest does, and so does a group that a member makes there. A token never does, nor a group that has been reset to a time: its operator has seen those records counted.

On a busier machine, 5 of 21 such reads then failed without the change, and none of 31 with it.

**Test.** `a_start_from_a_time_begins_at_what_retention_has_left`.
