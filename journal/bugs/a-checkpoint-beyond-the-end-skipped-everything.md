# A restored cluster's checkpoint skipped everything in the original

**Found by** a tester of the operator's tools. After a restore drill, a consumer went back to the real cluster with its checkpoint. It printed none of 100 new records and succeeded, and `group reset` to that place said "Moved".

**Cause.** A restore keeps a stream's id and date, which is all that a checkpoint was checked by. Nothing refused a place beyond the end.

**Fix.** A reader or member fails with `BeyondEnd` if it was further on, before it asked, than the end that a leader confirms. It asks about its quiet tails anyway, so that takes about 2 s. `--until-end` and `group reset --checkpoint` check at once.

**Test.** `a_checkpoint_beyond_the_end_is_an_error`.

**Cost.** A reset to a checkpoint needs every open partition's leader.

**A second tester** gave such a place to a member that reads until the end, which ended before the check and succeeded. A new group's checkpoint is now checked first, and such a member has any place beyond its end confirmed
before it finishes: `a_member_that_reads_until_the_end_refuses_a_place_beyond_it`.
