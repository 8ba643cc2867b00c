# Probes went the same way twice

**Found by** running `an_entry_node_reaches_one_follower_and_a_replica_that_is_cut_off_from_the_others` on more seeds than its three. On the eleventh, three probes went to
the replica that was cut off, where two are allowed. Each costs a producer a quarter of a second or more.

An entry node drew a replica at random for each probe, and avoided only one that had refused. A replica takes 1.5 s to find that it is cut off from both others, and until then it
passes probes on into the cut. So the draw could fall on it again and again. **A probe now does not go where that partition's last one went.**

That cured seed 10, and seed 4 then failed. A refusal was forgotten after 3 s, and the replica was asked again while it was still cut off. Nothing needs it to be forgotten so soon: if
the other ways fail they refuse too, and the oldest refusal is tried first. It is now kept for 30 s, like anything else that is idle. The scenario is unchanged, and passes on 300 seeds.
