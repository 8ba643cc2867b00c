# A short flood left the cluster collapsed

**Seen.** Three nodes shared one core, with 256 partitions and 10,000 gateways. After five seconds at ten times the calm load, the backlog was never saved. The nodes took 7,500 new connections and 50,000 probes a second, and a write to another stream waited 15 s.

**Cause.** A node pushes back by leaving sockets unread. Clients took that for a death, and dialled again. Each also probed every partition whose ack was 250 ms late, and each probe travelled alone.

**Fix.** A node tells the clients that wait that it is busy, without reading them. The entry node times each batch, and a client probes only when told that an ack is overdue. Probes share a request. [The design](../a-busy-node-says-so.md) has the options and the figures.

**Tests.** `a_cluster_recovers_from_a_short_flood_by_many_gateways` collapses without either of the first two.
