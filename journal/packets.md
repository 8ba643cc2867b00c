# On separate machines, packets are the cost

All of this is from two-core virtual machines whose traffic passes through a tunnel on their own cores. Each figure is one
run, and neighbours took anything from nothing to half of a machine. The load is `workloads/scale-out.toml`, or the same
for another number of servers.

## How we knew

Six servers that took 5,000 records a second each used 1.3 of their two cores. At twelve times the rate they used 1.5. What
stayed the same was the packets: 10,000 to 18,000 a second each way. That comes to about 35 µs a packet, and 5 µs a record.

A loop that turns as soon as anything arrives fills whatever CPU there is with small packets. On one machine that does no harm.
Here it competes with the tunnel that carries them.

## Relaying among many nodes

Any node relays to any leader, so with 24 nodes each link carries a twenty-fourth of a node's records. Delivery p99 in ms, on
24 servers, before nodes served their clients on a beat:

| records/s for each server | 20,000 | 40,000 | 60,000 |
|---|---|---|---|
| as it was | 103 | 3,588 | 8,520 |
| pools linger 5 ms | 89 | 142 | 1,163 |
| linger, and relaying in rounds 5 ms apart | 86 | 151 | 2,556 |
| linger, and turns 5 ms apart | 93 | 356 | 336 |
| linger, rounds 10 ms apart, and turns 3 ms apart | 56 | 80 | 281 |

In *rounds*, a node sends to its peers only every few milliseconds. Rounds hold back only relayed records and their
receipts, and only on a node with 16 links or more. Raft's messages go at once.

Then [the beat](the-beat.md) came, and we asked which of the rest were still needed. All of these linger:

| | 40,000 | 50,000 | 60,000 |
|---|---|---|---|
| beat alone | 187 | 204 | 2,245 |
| beat and rounds (the default), twice | 73, 137 | 109, 112 | 151, 239 |
| beat, rounds and `--pace 3ms` | 66 | 104 | 115 |
| rounds and `--pace 3ms`, three times | 92, 60, 117 | 76, 73, 101 | 124, 112, 157 |

Rounds stayed. After one run of each we took `--pace` out again, as within the noise. We put it back when the default's second run
showed the servers at 1.55 cores where paced ones used 1.3. In waits the difference is still hardly more than the noise. On
six servers there was none: 81 ms at 70,000 either way. Two of the last row's runs were of a build without the beat, and one of
those had the shunning of slow nodes switched off, which the other never used.

We had guessed that the beat would make rounds needless. It lines up what nodes read from clients, but the receipts come
back one commit at a time.

## 50,000 connections

A gateway sends 60 records a second at the real peak, so without help each has a packet to itself, and so has its receipt, and TCP
acknowledges both. `linger` gathers the records. It did less than we hoped: on six servers with 500 clients each, 100 ms of it took
p99 at 30,000 records a second each from 498 ms to 260, and at lower rates only added its wait.

The records of one send go to different leaders, so their receipts came back one by one. A pool that lingers 50 ms or more now asks
for them together, and records that are redirected do not linger twice.

| 50,000 clients | servers | linger | saved at most | p99 near 300,000/s | packets/s each way, a load machine at its limit |
|---|---|---|---|---|---|
| before | 30 | 200 ms | 430,000/s | 721 ms | 30,000 |
| after | 30 | 300 ms | 520,000/s | 514 ms | 24,000 |

Two things changed at once there, besides the beat, and the first run had a steeper ramp. So this does not show what gathering
alone is worth. It holds receipts for 150 ms at most, and at the peak many took longer than that, so it helps least when it is needed most.

Both runs were limited by the machines that made the load, with 2,600 connections each. The second was offered 750,000 a second. It
fell a minute behind, lost a parent's leader in a split, and still ended with no errors.

We had no more than 77 machines then, load included. [The real day and 96 servers came later](a-hundred-machines.md), and changed the rounds.

## Slow machines

In most of the runs that went badly, the controller had found some machines slow, and moved their partitions. Those that we looked
up were among the ones whose neighbours took the most. Near the limit the move itself stalls writes for a second or more, and leaves
the others fuller: one run shunned four nodes in four seconds. We do not know whether leaving them alone would do better. In the
one pair of runs that we made to see, nobody was accused.

## In the benchmark

- Each worker connected its clients one after another, which took 25 s for 600 of them. It now connects 16 at a time.
- Workers got their roles in the order in which they joined, so some machines had only producers, which cost far more packets
  than readers. The roles now alternate within each machine.
