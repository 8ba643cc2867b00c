# Connections: relay through one node

## The problem

Real gateways share nothing. If each of 50,000 dials every leader, a node has 50,000 connections and a process may have
20,000. If each dials one node that relays for it, there are 5,600 on each of nine nodes, and one more hop.

## Both, measured

Nine nodes, 240 partitions, 10,000 clients, 150,000 records a second, 2,000 readers and 20 splits. One run each on an idle
machine, after 8 s of warming up.

| | records a server CPU-second | client CPU | delivery p50 / p99 | reshard wait p99 | network bytes a saved byte |
|---|---|---|---|---|---|
| relay | 14,100 | 52 s | 16 / 31 ms | 39 ms | 8.7 |
| dial leaders (`--routing direct`) | 12,900 | 63 s | 16 / 32 ms | 43 ms | 8.4 |

We expected the hop to show. It does not, because a node relays all its clients' records to a peer in one write, and a client
with one connection gets its receipts in one read. Dialling leaders did not help eight bulk producers either.

Relaying also means that producers never learn who leads. After an election nine nodes find the new leader, and not 50,000.

## The choice

Relay is the default. We meant to remove the other unless it won on separate machines. It does, for a few busy pools. This is delivery
p99 in ms on two-core servers, one run each:

| servers | pools | records/s for each server | relay | dial leaders |
|---|---|---|---|---|
| 24 | 24 | 45,000 | 77 | **47** |
| 24 | 24 | 55,000 | 175 | **63** |
| 24 | 192 | 35,000 | **83 to 142** | 420 |
| 96 | 768 relayed, 42 or 45 dialling | 20,000 | **158** | 881 to 2,458 |

Homes are drawn at random, so with one pool for each node some relay for several and others for none. Dialling spares them that, and a
hop. But its packets grow with pools times leaders. So it stays, for up to about one pool a node in a few dozen nodes.
[The rest of those runs.](a-hundred-machines.md)

With 50,000 clients on nine nodes, a cold start at 300,000 records a second had no errors, but a delivery p99 of 470 ms. The
generator was itself 300 ms late while it dialled. [The whole day](earlier-runs.md#with-50000-separate-clients) has since been carried that way.
