# A departing voter without a log never answered

**Found by** the simulator's random search, with `--exactly-once` and seed 9303566.

**How it showed.** With every node running, the metadata group and all coordinator shards elected nobody for good.

**Cause.** The map wanted another voter in one node's place, and the groups had yet to take its vote. Its disk then went back to a time without their logs, and the other voters lost power. They had to hear every member. But a node opened a replica only if it had the log or the map wanted it, so it dropped their questions.

**Fix.** Such a question also opens the replica. That begins in doubt, as any voter's with an empty log does, and ends once the group has dismissed it.

**Cost.** None.

**Test.** `a_departing_voter_that_has_lost_its_log_still_answers_after_a_power_cut`.
