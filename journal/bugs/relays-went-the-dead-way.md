# In a large cluster, a cut held clients that cannot change nodes

**Seen.** A review cut clusters of 16 to 240 nodes under Kafka producers, which stay with their node. Nothing was lost, but writes waited for up to a minute, in three ways.
1. In a zone that was cut off, many nodes kept their Kafka port open, and the rest opened it again after 30 s.
2. With two zones cut from each other, acks were lost for as long as the cut lasted.
3. An entry node kept a relay that could reach no replica.

**Causes.**
1. A node weighed the peers that it had lost against those that it had. In a large cluster those are mostly its own cell. And a lost peer is forgotten.
2. A leader that could not reach the entry node gave the ack to a random peer, often on its own side.
3. The choice of a relay ignored the refusals that had just been noted.

**Fix.**
1. While most voters are out of reach, a node keeps trying them, and twelve witnesses that are drawn evenly from the zones. It is isolated if it has lost most of those.
2. An answer goes back by the peer that last brought a request of that entry node.
3. The relay that has not refused, or not for longest, is preferred.

The simulator then showed a fourth. An ack is not followed by a ping, and the answer to a probe for a saved record is an ack. So a leader sent them down a dead link for good, and one producer never got its answer.
A probe now has that link checked, and so does a detour.

**Tests.** `sim/tests/scenarios/relays.rs`.

**Cost.** A dozen more connections for each node while the metadata majority is out of reach. After a refusal an entry node may use a second relay for 30 s.

**Left.** Until the controller calls a lost zone silent, which takes over 4 s among 120 nodes, the others still name its untried nodes as brokers. With 120 real nodes on three very busy cores, every port
of the zone closed, and yet 2% of Kafka's writes waited between 5 and 8.6 s. We tried naming no broker of a zone in which several peers are lost. A node has tried too few of them, 2 s after the cut, for that to be sure.
[It now tries more](a-lost-zone-was-found-node-by-node.md).

**A second reader** mended [the reports that stopped at such a cut](reports-stopped-at-a-cut.md).
