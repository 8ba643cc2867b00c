# The search took an expiry that a salvage had committed for a loss

**Found by** the simulator's random search, with `--exactly-once` and seeds 10502679 and 10506697 of d7784109. The check was wrong.

**How it showed.** After a salvage and a restore, no object had a partition that the old cluster had uploaded, and neither cluster was seen to delete it.

**Cause.** [A salvage commits the rest of the best voter's log](a-salvage-lost-the-last-changes.md), as the next leader would. In the first seed, the controller had proposed that partition's expiry 2 ms before the power failed, and the salvage took the map from 483 to 486. In the second it took it from 174 to 186. No node had applied those entries, so the checks never saw them.

**Fix.** If that log deletes a partition which the restored map lacks too, the old cluster's checks are given the map that it leads to. They demand a cause, as for any deletion: a retention, a request or an absorber. A partition that no voter's log deletes still needs its object.

**Cost.** None. The product is unchanged.

**Test.** `an_expiry_that_only_the_voters_logs_have_is_salvaged`.
