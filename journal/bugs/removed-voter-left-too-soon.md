# A removed voter deleted its log while its vote was still needed

**Found by** the random search, in 1 of 12,000 seeds, as a ledger that never had a leader again. Scenario:
`the_voters_forget_that_a_removal_was_committed`.

**What happened.** A change of members takes effect when it is applied, and commit indexes are saved lazily.

1. The voters go from A and B to B alone. B commits that, and tells A that it is dismissed. A deletes its log.
2. B loses power. It has the entry, but not that it was committed.
3. B needs A's vote, and A has no replica to vote with.

With four voters going to three, the same takes one more node being down.

**Fix.** Each change of members already *vouched* for the one before it: it said that that one was committed. The leader now
repeats the last change, so that it vouches for itself, and nobody is told that it is dismissed until that is applied. A
majority then knows the members after any restart.

**A second bug, with the same fix.** A former voter was dismissed only if it happened to call. One that had lost its log to
damage knew nobody to call, and stayed "catching up" for good. A replica that the map no longer wants now asks the voters
twice a second.
