# One cut link could leave a range dead

**Found by** reading the code, and then by scenarios that cut the link between two leaders at each step of a merge
(`cuts.rs`). The random search had not found it. When it demanded progress, it left no node partly cut off.

Every node was up and every group had a leader and a majority. There were two faults.

**Signals.** These are the messages between the partitions of a reshard. Each went from one leader to every replica of the
other partition, and followers ignored it. If the decider sealed and could not reach the child's leader, `Open` never
arrived. The parent took no writes and neither did the child, for as long as the link was down. Nothing would have moved
either leadership.

Now a signal lists the replicas that its sender finds out of reach, and a follower whose leader is listed passes it on.
Having followers pass on every signal would have been simpler, and would have trebled them in every reshard. The price
of the list is the 0.7 s that it takes to notice a silent link. (A detour through any other node has since replaced the
list: see `partly-cut-off-node.md`.)

**Outcomes.** A metadata voter that knows of no leader holds its messages for the controller, since it expects an election.
One that is merely cut off from the leader holds them for ever. If it led the decider, the children took writes but the
reshard was never published.

Now it hands its own outcomes to another voter. Reports and calls still wait. So the controller takes that node for
down and in time replaces it, and its clients are told to try elsewhere.
