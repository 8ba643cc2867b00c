# Nodes that stutter

## The problem

Three nodes of 24 were stopped for a third of the time, in slices of about 30 ms, as a busy neighbour on the same host would do. Delivery p99 went
from 25 to 109 ms and stayed there (an earlier measurement). [Nothing found them slow.](slow-nodes.md) Peers judge a node by its quickest answer,
and it judged itself by its median tick. Both were on time.

## Options

- **Peers time the tail of its answers.** That also measures the peer's own stalls and the queue on the link, and needs many timings. Not built.
- **A weight for each node, with leaders and clients dealt in proportion.** But p99 is set by any share above 1%, so the right weight for a
  straggler's leaderships and clients is zero, and there is nothing to tune in between. Not built.
- **Leave it its followers.** That would save the rolls. It is a second grade of quarantine, and two stragglers in one copyset would still hold up
  their commits. Not built, and the first thing to try if rolls prove costly.
- **Change what the node measures, and keep the quarantine.** Chosen. It reports its seventh-worst wait among the ticks of the last 6 s, about one in
  ten. It is accused if that is over 10 ms and four times the median node's.

## Why it does not flap

The wait leaves out the node's own turns. So it measures the neighbours and not the load, and stays high when the work has gone. A node that is
merely busy is never accused this way.

Moving an eighth of the work could tip a full cluster over. Nothing existing could tell that in time: the overload flag comes only afterwards. So nodes
now report how busy their loops are, and from a median of 60% a new accusation takes 100 ms, as before. That figure is reasoning. It did not help where it was the kernel that was full, and [another rule](full-clusters.md) now does.

## Measured

`workloads/stutter.toml`, twice, on an otherwise idle machine. Delivery p99 was 32 and 33 ms before, 47 both times over the first 15 s of the fault,
and 31 and 33 over the next 15 s.
In the simulator the verdict changes once in 25 s, with a quarantine of only 5 s, and never when every node stutters.
