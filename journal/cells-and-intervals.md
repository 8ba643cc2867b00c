# One way to route and one to batch: cells, and aligned intervals

## The problem

96 nodes on one idle machine had a delivery p99 of 98 ms with no noisy neighbour at all (an earlier measurement). Every node sent to every
leader, so each link carried a record or two in a packet. The packets were held down by *rounds*: a write waited for up to 19 ms at each of
four steps. And there were really three designs. Under 16 nodes a write waited once, for [the beat](the-beat.md). From 16 it waited for
[rounds](beat-or-rounds.md). Beyond 200 it also went through [one of 32 columns](a-thousand-nodes.md).

## The designs

**Routing.** *Straight* sends to the leader. *Cells* divides the nodes into about √N groups, in the order of their zones. A write goes to the
node of the same rank in the leader's cell, and from there to the leader. Since ranks match, every link carries writes both ways, and an ack rides
on a packet that is going anyway. The old columns went by node id, so they had neither that nor any regard for zones. The number of cells is
`√(N − 12)`, which is the cheapest if a second hop costs as much as twelve peers. Up to 15 nodes that is one cell, and there is no relay.
Replicas are not kept in one cell, as was first proposed: copysets already bound Raft's peers, and placement stays free.

**Batching.** *Rounds* lets each node send every so often by its own clock. *Aligned* has all nodes pass writes on at multiples of the wall clock,
and gives each later hop a fifth of the interval. The interval is 0, 4, 8 or 16 ms, by a node's busy clients and the size of the cluster.

All four were built behind `Topology` and `Schedule`, in `50b4833`. The losers and their flags were removed in `16a457e`.

## On real processes

`scripts/spread 96`: 384,000 records a second, on an idle machine of 32 cores, alternating with `f1b8aec`. These runs settled for only 8 s, and
came before the entry node sorted batches by partition. The host was noisier than for the earlier measurement.

| 96 nodes | delivery p50 / p99, ms | ack p99 | segments/s a node | records a CPU-second |
|---|---|---|---|---|
| `f1b8aec`, three runs | 117 / 2,523; 56 / 201; 54 / 194 | 2,556; 244; 234 | 4,071 to 4,838 | 20,100 to 20,900 |
| straight, rounds | 50 / 173 | 198 | 4,783 | 19,400 |
| straight, aligned | 76 / 204 | 242 | 6,049 | 19,300 |
| cells, rounds | 39 / 153 | 182 | **1,900** | 21,200 |
| **cells, aligned**, three runs | **30 / 85; 30 / 103; 30 / 45** | 112; 130; 79 | 2,567 to 2,630 | **25,800 to 26,000** |

Neither idea works alone. Aligned intervals without cells are the worst of all, which is what had once been found on 24 machines and taken for a
verdict on the beat. At 24 nodes the winner had 20 / 30 ms and 1,996 segments a second, against 16 / 25 and 4,700 in the earlier measurement.

**The target was a p99 under 50 ms and at most 3,500 segments. The segments are met. The p99 was met in one run of six.** Three later runs, of `679d162`,
settled for the full 25 s. They had 138 / 440, 114 / 815 and 82 / 161 ms, at 2,306 to 2,353 segments a second, beside 188 / 1,835 for one of `f1b8aec`.
But the host then kept the machine's processors waiting for 67 to 162 s in each run, where it had mostly been under 13 s. So those say little, and we have no
clean run of the final code. The nodes alone take 15 of the 32 cores, and all want them at the same moments. We have not traced the tail.

## In the simulator

`cargo run --release -p tidelog-sim --example packets -- 10 100 1000`. Each node takes 1,000 records a second. Each cell is packets between nodes
for each record, then the ack's p99 in ms.

| nodes | straight, aligned | straight, rounds of 19 ms | 32 columns, rounds of 25 ms | cells, rounds of 19 ms | **cells, aligned** |
|---|---|---|---|---|---|
| 10 | 5.25; 3 | 0.69; 79 | | 0.69; 79 | 5.25; 3 |
| 30 | 1.79; 29 | 1.25; 79 | | 0.72; 117 | 1.00; 62 |
| 100 | 2.15; 30 | 1.76; 80 | | 1.10; 118 | 1.58; 61 |
| 300 | 2.48; 30 | | 1.86; 153 | | 2.30; 62 |
| 1,000 | | | 2.57; 153 | | 3.35; 62 |

![Packets, hops and peers](../docs/images/packets.svg)

The plot has later counts, with [the longer interval](on-238-machines.md#the-interval) of clusters over 100 nodes.

The wait no longer grows with the cluster. Ten nodes with ten clients do not batch at all. At this low rate a large cluster has about one record
in a packet whichever way it goes, so cells save links and not packets, and the old design sent fewer by waiting longer. What cells bound is the
packets of a *busy* node: one for each peer in an interval.

## Wrong guesses

- **Each node can choose its interval from its own traffic.** With 18 quiet entry nodes none chose one, and their leader got a trickle.
  The size of the cluster now counts, and all nodes know that.
- **What comes late can go at once.** With clocks spread over the whole interval, each late burst made a relay send to its whole cell. At 96 nodes and
  4,000 records a second each, that was 1.44 packets a record, against 0.44 with clocks that agree. Late requests now share the next step: 0.85.

## The price

- Beyond 15 nodes most records cross one more link, so their bytes do too.
- An ack waits for a ride on each link, about 2.5 intervals in all. Readers do not wait for that, but a producer that sends one record at a
  time gets about 20 a second from a large cluster. `--batch-interval 0s` suits such a load.
- Cells are runs of a sorted list, so a node that joins gives about half of the others a new relay. That costs a dial, and perhaps a batch sent again.

## One cell is not a special case

The first version still asked in four places whether the cluster had relays, which was a switch at 16 nodes under another name. `4ecf6f1` removed them.

- **The router** skipped looking for a relay. That was only a short cut: a node's own cell has none. A test shows that `√(N − 12)` is within half a peer of the cheapest number of cells at every size from 3 to 1,000.
- **Leaders waited for [their usual senders](late-bursts.md)** only in one cell, and **late requests shared the next step** only in several. Both are cures for the same thing, and now both apply everywhere.
- **Acks** went at once in one cell, and waited for a ride in several. Having all wait would add an interval to a small cluster's acks. Having direct ones go at once would, by arithmetic, add a third to a large cluster's packets. So a direct ack now
  goes at once *unless others are waiting for its link*. In one cell none ever are, and in a busy large cluster some nearly always are.

In the simulator, 10, 30 and 100 nodes have 5.26, 1.03 and 1.57 packets a record, against 5.25, 1.00 and 1.58, and the same p99. The number of hops now only says which step is which. We tried to time the change on twelve real nodes,
but the host was so crowded that both builds had a p99 of anything from 40 ms to 3 s.
