# The storm of stale producers stalled on slow disks

**Seen** once. In a run of `stale-maps.toml` with 5,000 producers, the storm's slowest write took 13 s, where other runs had 0.7 s.
Another test was loading the same disk. Nothing was lost.

**Reproduced** by delaying every node's syncs by 300 ms for 15 s, from just before the storm. We shortened the silence to 11 s and kept its
backlog of 550,000 records. Everything ran on six shared cores, so the times are rough. Each row is one run, and the last is two.

| | longest stall | saved a second, in the storm | delivery p50 in the storm |
|---|---|---|---|
| as it was | 7.7 s | 15,000 | 12.6 s |
| as it was, with syncs of 1 s | 16.3 s | under 500 | 16.6 s |
| an experiment: clients never leave a home for getting nothing done | 2.0 s | 57,000 | 5.2 s |
| leaders say that a write is pending | 2.4 s | 44,000 | 15.5 s |
| coordinators do too, and the cures for starvation | 1.9 and 2.3 s | 82,000 and 77,000 | 3.8 and 4.2 s |

**Why.** Stale maps had little to do with it: these runs had no more redirects than one with quick disks. A receipt took over a second, so each
client left its home, and the receipt went to a closed connection. The same then happened at the next home. In the fourth row writes flow, but
members still leave their homes before a heartbeat is answered, and so deliver nothing.

**Fix.** This is the second cause of [one producer not keeping up](slow-syncs-cap-a-producer.md), and was mended with it.
[Starvation](starved-clusters-stall.md) made it worse.

We cannot prove that the run of 13 s was this, since its logs were not kept. It had three times the usual redirects, and these did not.
