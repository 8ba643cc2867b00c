# A node that came back was kept idle

A tester saw 38 s to `healthy` after a wipe, where 30 are promised, and stalls of 6 to 42 s after repeated outages. We have no logs of those runs.
The simulator shows both, on [six nodes at their peak](../../crates/sim/tests/scenarios/at_peak.rs). That they have the same causes is our inference.

## The wipe

[Repair waits 30 s](../no-remedy-starves-the-writes.md#a-lost-zone) while loops are full or the cluster counts as overloaded, and then takes three minutes. That was meant for a lost zone, whose replicas the survivors must take on.
A wiped node's old self counts as lost too. But its new self idles until it has replicas, so the wait kept the others full, and that prolonged the wait.

If every lost node has been superseded, repair now goes at its full pace. In the simulator the old self still had replicas after 30 s, and now has none after 3.
A node that is replaced at another address still waits, as the manual says.

## Repeated outages

Each zone in turn was frozen for 2 s, with 2 s between, on loops that were 70% busy. The backlog grew by a second in each round, and writes waited 15 s. With the same zone each time, none waited over 2.3 s.

1. **A node that was working off its backlog was found slow.** Only a restart, or 10 s of silence, excused that. The next zone then froze, so the quarantined node was needed for commits, and half of all partitions rolled.
   After a silence of 2 s, a node whose loop is full now has as long again to catch up.
2. **Leads piled up.** A node that has just returned has the shorter logs, and wins no election. One node came to lead 43 of 48 partitions, and kept them while the others were a quarter busy.
   A new controller trusted no node for 3 s, and a full loop's long turns passed for slow syncs, on which no lead moves.
3. **So did pools,** 29 on one node and none on its neighbour, and they left one or two at a time.

The first is the least of them: runs without a quarantine still had waits of 12 s. [Moving leads by load](../leads-by-load.md) takes that to 9 or 10.
