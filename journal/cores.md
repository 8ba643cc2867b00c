# One loop for a node, or partitions spread over cores

## The question

A node's sockets, Raft groups and readers are all on one thread. Syncs, chunk encoding and a crowd's sends are on others. Small
machines matter most, but eight cores should give clearly more than two.

## Options

- **One loop, given more cores.** Only its other threads can use them.
- **A loop for each core, sharing nothing.** Each has its own sockets, write-ahead log and partitions. That is the same as several
  nodes on a machine, so we measured it that way, with a zone for each machine. No code had to be written, and none was thrown away.
- **Several loops in one node, behind one port and one log.** Not built. A record would still cross from the thread that read it to
  the one that leads its partition. It would save that hop's system calls, and some syncs. It would cost the simulator, which
  can run a node only because a node is one state machine.

## Measured

An idle 32-core machine with one disk stands in for three machines. Each run is 2 s at half the rate and then 4 s at the rate.
The load generator had the cores that were left. Every record was checked.

```sh
tidelog bench workloads/fleet-16.toml --rate-scale 8 --workers 14 --pin 6
tidelog bench workloads/fleet-16.toml --rate-scale 8 --workers 14 --pin 2 --set cluster.nodes=9 --set cluster.zones=3
```

**Fleet,** 2,000 clients and 16 partitions. One run each, on an AMD EPYC.

| offered | each machine has | saved a second | delivery p50 / p99, ms | busiest loop, cores | records a CPU-second |
|---|---|---|---|---|---|
| 400,000 | one node on 2 cores | 392,000 | 82 / 174 | 0.67 | 80,000 |
| | one node on 6 | 397,000 | 45 / 94 | 0.88 | 73,000 |
| | three nodes on 2 each | 398,000 | 21 / 40 | 0.35 | 63,000 |
| 450,000 | one node on 2 cores | 442,000 | 74 / 172 | 0.66 | 94,000 |
| | one node on 8 | 445,000 | 42 / 99 | 0.74 | 81,000 |
| | four nodes on 2 each | 448,000 | 23 / 42 | 0.36 | 56,000 |
| 750,000 | one node on 2 cores | 727,000 | 155 / 281 | 0.82 | 135,000 |
| | one node on 6 | 727,000 | 144 / 259 | 0.93 | 121,000 |
| | three nodes on 2 each | 747,000 | 32 / 67 | 0.50 | 80,000 |

The first three rows are of a slightly earlier build, on another machine. With eight cores a machine the generator had only eight,
and its busiest worker was nearly full. So the highest rate was tried with six.

**Bulk,** 16 partitions, offered more than it could carry.

| each machine has | saved a second | busiest loop, cores | the disk took |
|---|---|---|---|
| one node on 2 cores | 1.75 and 1.94 million | 0.83 and 0.77 | 1.2 and 1.3 GB/s |
| one node on 6 cores | 1.43 million | 0.58 | 1.0 GB/s |
| three nodes on 2 cores each | 1.74 million | 0.33 | 1.2 GB/s |

This says nothing about cores. No loop was full, and the one disk set the rate. It [drifted by a quarter](writing-once.md#the-disk-is-the-limit)
between like runs.

## The choice

A node keeps its one loop, and a large machine runs a node for every two cores. More cores for one node halve its waits at best, and
give nothing once its loop is full. Several nodes cut the waits by four at every rate, and leave each loop room. They cost 27 to 69% more
CPU for each record, and each needs its own memory. So eight cores do give clearly more than two, but only as several nodes.

## What that needed

Zones alone did not keep replicas apart. Placement preferred a fit node to a new zone, so when one of three machines died, its
partitions rolled onto the other two. Two replicas on one disk are a majority, and could acknowledge what that disk alone held.
We found this by reading the code. Now nodes with the same advertised host count as one machine, which takes only one replica
of a partition, a file or a group. A cluster with too few machines, such as one on a laptop, is placed as before.

The rule is tested on the controller alone. The simulator gives each node its own host.
