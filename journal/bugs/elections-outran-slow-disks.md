# On slow disks no election ever finished

**Found by** the audit (`overload`), which makes every sync on three nodes take 300 ms. The metadata group and the
ledgers lost their leader and went through almost 200 terms in two minutes, electing nobody until the disks were quick.

There were two faults, and the older had hidden behind the lack of the newer.

**An election was tried again after 150 to 400 ms, whatever the disks did.** It needs one sync on the candidate and then
one on a voter. So each new term wiped out the votes of the last. Any leader's death on such disks would have done it.
Now a term is left alone until four syncs' time has passed, by this node's disk and by a majority's. Nodes already
tell each other how long their syncs take. Doubling the wait after each failure would also have worked, but would have
slowed recovery where elections fail for other reasons, and five seconds are promised there.

**A leader was deposed although every disk was as slow.** The logs do not say why, so this part is inferred. Each node
reads the delay once a second, so one is slow before the others, and a write that queues behind another takes 600 ms.
That counted as a stall.

We first made every disk stand out for a whole second before it counted as stalled. That took the audit's longest write
under a real stall from 0.6 s to 1.8 s, and failed `a_node_that_stays_slow_loses_its_replicas_and_its_clients`. Now a
sync is timed without its wait in the queue, and the extra second applies only where the judge's own disk is slow too.

Scenario: `a_leader_dies_while_every_disk_is_slow`.
