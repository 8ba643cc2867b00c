# One node without its zone made every partition roll for ever

**Seen.** Two machines were in zone `a` and one in `b`. A second node on the third had no `zone`. An idle stream rolled 640 times in 10 s, and was never healthy.

**Cause.** The rolls and `status` counted three zones and asked for all of them. Placement keeps machines apart first, and could give only two.

**Fix.** Replicas count as crowded only if swapping one of them for an actual node would spread them further, and placement ends by making every such swap. So a child never has the reason to roll that its parent had.

**Test.** `a_cluster_settles_whichever_machines_are_in_whichever_zones`.

**Cost.** None to speak of. Where machines straddle zones, a better spread that takes two swaps at once is not looked for.

**A second reader** saw the test fail both when the rolls ask for more than any node could give, and when placement gives less than they ask. Each is now a mutant.
