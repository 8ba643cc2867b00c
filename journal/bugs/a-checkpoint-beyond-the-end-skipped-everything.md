# A restored cluster's checkpoint skipped everything in the original

**Found by** a tester of the operator's tools. After a restore drill, a consumer went back to the real cluster with its checkpoint. It printed none of 100 new records and succeeded, and `group reset` to that place said "Moved".

**Cause.** A restore keeps a stream's id and date, which is all that a checkpoint was checked by. Nothing refused a place beyond the end.

**Fix.** A reader or member fails with `BeyondEnd` if it was further on, before it asked, than the end that a leader confirms. It asks about its quiet tails anyway, so that takes about 2 s. `--until-end` and `group reset --checkpoint` check at once.

**Test.** `a_checkpoint_beyond_the_end_is_an_error`.

**Cost.** A reset to a checkpoint needs every open partition's leader.
