# A zone with full disks set off hundreds of rolls

**Seen** in a stress test on nine nodes. One zone's disks were full for 12 s, and a stream of 48 to 150 partitions rolled 724 to 1,371 times.

**Cause.** The controller's log showed about 94 rolls in each second: 47 because a replica "has a full disk", and 47 because the replicas "share a zone, and another has room".
A store retries its refused writes once a second, and does not call itself full until one is refused again. So its reports went back and forth, and the controller believed each.
The simulator showed two smaller causes. The disks of a zone say that they are full up to a second apart, so children were put on the next to fill.
And the first to have room again took a replica of everything, which was then rolled off it for balance.

**Fix.** Three rules in [`liveness.rs`](../../crates/control/src/controller/liveness.rs):

- A node counts as full until it has had room for 3 s.
- Nothing is rolled for its sake until it has had room for 6 s. By then the others that recovered with it can take their shares.
- A partition leaves a full disk only once the other nodes have had a report's time to say that they are full too, unless it can save nothing meanwhile.

| 12 partitions, simulated | rolls |
|---|---|
| before | 24 to 40 |
| after, on eight seeds | 24 |

In one run on nine real nodes with 48 partitions, the lineage ended 2 deep. It had been 25.

**Test.** `a_zone_whose_disks_fill_for_a_while_rolls_each_partition_out_once_and_back_once`.

**Cost.** A partition has one replica fewer for half a second longer, and `status` is healthy up to 6 s later after a disk has been cleared. A disk that fills again every few seconds still draws rolls each time.
