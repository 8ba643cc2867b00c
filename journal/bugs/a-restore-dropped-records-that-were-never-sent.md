# A restore made a producer drop records that it had never sent

**Found by** a review of bfbccf96, in every restore under load.

**How it showed.** The nodes died with ten records on their way. The producer took in 5,000 more, while no node ran. After a restore that lost nothing, all were `unknown`, and none was stored.

**Cause.** On its new connection a queue sent a probe, and its backlog right behind that. The restored node could say nothing of the old partition, so all that had a number was given up.

**Fix.** After a new connection, no record gets a number until those in doubt are decided. Fillers already had that rule.

**Test.** `what_is_taken_in_during_an_outage_is_not_put_in_doubt_by_a_restore`.

**Cost.** After a change of connection, a queue with records in doubt sends new ones a round trip or two later, [which on slow disks can pass the limit](a-producer-waits-one-commit-more-after-a-move.md). The first ten are still `unknown`, since a salvaged object has no table of producers.
