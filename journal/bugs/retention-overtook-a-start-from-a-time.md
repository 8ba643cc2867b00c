# Retention overtook a start from a time

**Found by** a review of bfbccf96, as a lead. On a stream whose retention moved every second, `consume --from 1h` failed 28 times in 619, saying that a checkpoint had expired. `--from earliest` never did.

**Cause.** A time before all that is kept was searched for in the oldest partitions, and gave their first offsets. Retention could take those during the search, or before the reader began.

**Fix.** A search that retention overtakes begins again. A time that no kept record is before starts a reader at the earliest, which follows the floor until it has delivered something.

An independent record of clients' requests later found that a search which was overtaken until its timeout still said that a checkpoint had expired. It advised a healthy group to reset itself: 12 starved members of 42. That is now a timeout, which `consume` waits out.

**Test.** `a_search_for_a_time_begins_again_if_retention_overtakes_it`.

**Cost.** None. A time within a partition that expires just as the reader begins is still an error, since records that it asked for have gone.
