# Waits that were seen once, repeated

All runs were of d7784109, on a few cores of a machine whose load average was 60 to 390.

## A narrow zone

Six nodes were in three zones, with four native writers. We narrowed each zone in turn to 200 kbit/s for 14 s, inwards, outwards or both.

| | faults | held writes for the whole fault | the others' longest wait |
|---|---|---|---|
| release 0.3, inwards | 8 | 3 | 3.8 s |
| d7784109 | 30 | 3 | 4.8 s, but once 9.5 s, which we did not trace |

So that wait is not new. Where we looked, both nodes of another zone were still in quarantine from an earlier fault. Partitions had been rolled off them, so some had two replicas in the narrow zone. Those can neither commit nor roll.
No first fault of a cluster did it, in twelve. We cannot tell whether [the first test's two](sick-links.md#what-is-left) had this cause.

It is not fixed, and has no test of its own. Ending a quarantine early would not do, since a narrow node without replicas seems well. Left to try: keep a replica on a slow node if moving it would give one zone a majority.

## A leader is cut off inside a reshard

We played `cut-at-peak.toml` twice at 1,000 records a second, each time with 40 cuts of 15 s among 1,400 splits and merges. Writes resumed within 712 ms of every cut, and no record was wrong.
So no range waited for a cut to heal. [The 3 s at peak load](timing-release-0.3.md#the-cuts-that-took-seconds) need a machine to themselves, and stay listed.

## Answers long after their deadline

The audit's `blocking-under-fire` and `delayed-syncs-large` both passed with seed 688421, in one run at a load average of 180. The late answers of the first run are still not traced.

## A control that missed its breach

`faked-syncs-busy` faked the syncs of shared files for 12 s, beginning 3 s after its load. But a node begins such a file only after so many bytes. That took half of the 12 s in a run that passed.
On one crowded core, two runs of two failed. In the one that we read, no node had a shared file until the syncs were honest again.
The faking now begins once every node writes to that kind of file. A run on the same core at the same time passed.

## A run of deep history that did not end

`deep-history.toml` with a tenth of its records, on two crowded cores, ended by itself after 14 minutes. It failed its limits of time: the readers of history were far from done when it stopped them after 154 s, with 6.6 million deliveries to go.
No record was lost, doubled or reordered. So the benchmark did not hang, but this run cannot tell slow readers from stuck ones.
