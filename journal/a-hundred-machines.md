# 96 servers, and the real day

This follows [packets](packets.md), on the same kind of two-core machines, with up to 14 of eight cores to make the load. We asked
for more of those twice, and were refused or offered under half. Each figure is one run, of a build without link-time
optimisation. The same setting could differ threefold in p99 between runs.

## Which packets

We counted a server's TCP segments by kind of connection, on 24 servers. We had blamed the relay between nodes. The largest class was
the receipts to its own pools, up to 6,500 a second, since they came back from one leader at a time. And a leader made an entry, and a push
to each reader, whenever anything arrived. Now both wait for the node's round, as relayed records did.

| delivery p99 in ms, at so many records/s for each of 24 | 35,000 | 45,000 | 55,000 | segments/s out of a server |
|---|---|---|---|---|
| before | about 150 | about 160 | 500 and rising | 5,700 to 10,200 |
| companions, and proposals in rounds of 10 ms | 78 | 83 | 297 | 8,100 to 11,800 |
| receipts too, in rounds of 20 ms, and no shunning | 83 | 114 | 142 | 3,400 to 5,200 |
| the same in rounds of 10 ms | 142 | 291 | 569 | not counted |

The first row is from each second's p99, as that run was cut short. In the last, the load machines were themselves up to 28 ms late. So the packets
certainly halved, and the waits are mostly noise. Rounds are now 10 ms apart up to 50 nodes, and 25 ms from 125. Two other runs are left out: two
servers had not joined one, and six servers collapsed at 60,000 each in the other, before [overload was mended](bugs/starved-clusters-stall.md).

## Why the rate for each machine falls

| delivery p99 in ms | 10,000 | 15,000 | 20,000 | 25,000 | 30,000 | 40,000 | 50,000 | 60,000 | 70,000 | 80,000 |
|---|---|---|---|---|---|---|---|---|---|---|
| 6, relayed | | | | | | | 64 | 91 | 967 | 1,180 |
| 6, direct | | | | | | | | 51 | 45 | 51 |
| 24, relayed | | | | | 59 | 108 | 110 | 819 | | |
| 24, direct | | | | | | 49 | 62 | 118 | 2,900 | |
| 96, relayed | 449 | 223 | 158 | 819 | 3,146 | | | | | |
| 96, relayed, no shunning | | 173 | 206 at 22,000 | | 1,163 | | | | | |
| 96, direct, linger 10 ms | | 3,244 | 2,458 | 2,114 | 2,556 | | | | | |
| the same, with the change below | 655 | 2,998 | 5,800 | 8,258 | 7,602 | | | | | |
| 96, direct, linger 25 ms | 1,065 | 1,655 | 881 | 1,360 | 2,114 | | | | | |

On 96 the p50 stayed between 42 and 70 ms, except with that change. **The tail is the neighbours'.** In the run without shunning,
the five servers that lost over 30% of their time to the host took over 50 ms for 17 to 34% of their commits. Those that lost 1%
or less did so for under 3%. One load machine lost 42% of its time, and a fourteenth of all records passed through it. A p99 over
110 such machines is the p50 of the worst. The disks were not it: a write took about a millisecond at most.

Shunning a slow server did not help. In the table, each time that 6 or 24 servers went from about 100 ms to a second or more,
partitions had just rolled. Runs without shunning got there too, more gently, so we do not know which is the cause.

Dialling leaders filled the load machines' tunnels, each of which has one thread, at about 30,000 packets a second. We guessed
that a pool made it worse by hanging up on a leader at the first late receipt, and tried hanging up only on a silent one. That was
worse still, 5,800 ms at 20,000, and we took it out.

Not built: giving slow machines fewer leaderships and clients, short of shunning them. We would try that next.

## The real day

50,000 connections on 100 servers, at 200,000 to 3,000,000 records a second.

| linger | night p99 | saved at the peak | peak p50 / p99 | errors |
|---|---|---|---|---|
| 200 ms | 12 s and rising | stopped at 1,400,000/s | | not checked |
| 1,000 ms | 2.2 s | 2,817,000/s | 1.1 / 55 s | none |
| 500 ms, after the fix below | 545 ms | 2,755,000/s | 0.5 / 55 s | none |

Lingering five times as long had made *more* packets at night. A pool counted lingering records as waiting for its home, and so
pinged it five times a second. Its probes lingered too, until it gave the home up. Neither happens now.

What remains begins with the splits. Each redirect makes a client send at once, so packets rise, and the slower load machines'
tunnels reached 95% of their thread. One of them opened 550,000 connections in a minute, as its clients left home after home. By
the peak the servers were full as well. We do not know how much of the tail would be left with enough load machines.
