# 1,000 nodes lose a zone

This is the first try. [The second](a-thousand-nodes.md) found the causes, and passed at the full rate on 100 machines.

`workloads/lost-zone.toml`, on 40 two-core machines with 25 nodes each. We had wanted 100 machines, and could not get them.

## At the full rate

It never got as far as the fault. At about 10,000 records a second, of 32,000, the machines were full. A partition takes eight
records a second there, so nothing is batched: each record is an entry, three syncs and a dozen packets. That was about 5 ms of
CPU a record.

Then it fed itself, as [it had on one machine](false-alarms.md). Nodes that should have a few dozen peers had 240 to 344, and each
had logged over 750 changes of reach. Our guess is that clients left one slow home after another, and each new home dialled
every leader. We stopped the run, so its records were not checked.

## At a tenth

Delivery p99 was 75 ms while the stream split from 256 partitions to 3,622. Then 14 machines, with 350 nodes, were cut off.

| seconds after | |
|---|---|
| 0 to 4 | the worst second's p99 was 2.7 s |
| 4 to 55 | all of the load was saved, but p99 kept jumping between 0.1 and 2.4 s |
| 55 to 63 | about 100 ms |
| 63 to the end at 76 | p99 rose to 7 s, and one range took no write for 12 s |

No record was lost, doubled or reordered. 3,335 partitions had rolled by the end.

The late stall breaks the limit of 5 s, and we have not found its cause. The machine that we looked at went from 1.2 cores before the
loss to 1.9, and its links kept going out of reach and coming back. Repair is limited for each node, but here 25 nodes share two cores,
and after 30 s the copying of several thousand sealed files joins the rolls. We would first try a limit on copies for the whole cluster.

A home also learnt that a node was dead only by waiting 700 ms for it, and a client that moved to a new home started that over. That may
explain the jumps. It has [since been cured](finding-a-home.md).
