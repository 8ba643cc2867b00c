# A mended node stayed in quarantine while the cluster was idle

**How it showed.** In seed 30521 of the search, a disk stalled once, and its node was quarantined. It was alone in its zone. Forty seconds later it still had no work, replicas shared a zone, and the cluster was unhealthy.

**Cause.** A timing is a round trip and the peer's latest write. A quarantined node remembers that write until its next, and any other for half a second. So in an idle cluster the others' least timings had no write in them,
and any disk that takes about 20 ms stood out among equal ones. One accusation renews a quarantine.

**Fix.** A node accuses a quarantined peer only if that is also four times as slow as its own last write.

**Test.** `a_mended_node_leaves_quarantine_in_an_idle_cluster` fails without it.

**Cost.** One write is longer than the least of many. So a node that is only just slow enough may be let out, and be quarantined again.
