# An old disk could forget that it had been found out

**Found by** reading the code, and then by the scenario written to confirm it:
`an_exposed_disk_loses_power_before_it_has_noted_that`. It failed on the third seed tried, with two replicas
disagreeing about a committed entry.

Every frame between nodes has an *envelope*, with the sender's *mark*: which run of its process this is, and the number of its
last synced write. A node that is shown a mark which its disk has not reached is *exposed*. It *demotes* its logs, so that they do
not vote until they have heard every other member.

**What happened.**

1. A and B commit a record. C misses it, but hears from B, so it holds a recent mark of B's disk.
2. A dies. B comes back from an older block-level image.
3. C shows B the mark. B demotes all its logs, in memory, and queues that for its write-ahead log.
4. In the same turn B sends C an envelope. It carries a mark of B's new boot, and C keeps only the latest mark.
5. B loses power before the demotions are synced.
6. B starts again. It did make the write that C now remembers, so nothing looks wrong. After a second it settles for
   a majority and elects C. The record is gone.

The window is one sync long, which is why a random search is unlikely to meet it.

**Fix.** After a demotion of everything, a node sends no envelope until the write that holds the demotions is durable.
It still says hello, which carries no mark of its own. That costs one sync, once.

**Not chosen.** C could keep the old boot's mark beside the new one. It would then need to be told when it may
let go, and until then would demote the node again at every start.

The rule is "an exposed disk is silent until that is on disk", and the scenario fails without it.

## And could be found out twice
The random search found this once in some 100,000 seeds. A disk went back, was exposed, caught up and restarted. Then another voter died for
good, and a peer that had not been in touch showed a mark from before the rollback. The node demoted everything again, and waited for ever for the
dead voter. It now notes the boots that it has been shown to have lost, after the demotions and on the same disk, and ignores more marks of
those. A mark of another lost boot still demotes it again. Scenario: `an_observer_comes_forward_after_the_rollback_has_been_made_good`.
