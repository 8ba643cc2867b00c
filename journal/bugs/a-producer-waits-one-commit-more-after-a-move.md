# A producer waits for one commit more after it has changed nodes

**Found by** a whole run of the mutants, in which three scenarios of floods failed with no mutant, each on one seed of thirty.

**How it shows.** A producer's node dies in a flood of disks whose syncs take 300 ms, and a light write waits up to 5.9 s. Nothing is lost or wrong.

**Cause.** On a new connection, a queue [numbers no new record](a-restore-dropped-records-that-were-never-sent.md) until all those in doubt are decided. On such disks that is a commit of 1.2 to 2.2 s, after an election of 2.4 s.
That rule had been ruled out, but on too few seeds. It is newer than bfbccf96, and keeps a restore from dropping records that were never sent, so it stays.

**An attempt.** The wait also ended when the partition's leader answered the probe, with a gap or with word that it was at work. No restored cluster gives either.

| seeds that failed, in a flood of slow syncs | bfbccf96 | a3dea9c8 | with the attempt |
|---|---|---|---|
| three nodes and four partitions | 2 of 157 | 8 of 159 | 3 of 160 |
| five nodes and sixteen partitions | not run | none of 50 | 2 of 52 |

With three nodes, nine runs in ten waited at most 4.0, 4.5 and 4.1 s after the death. With five, the writes from before the death waited a little longer, perhaps since the heavy producers are let go too.
One of those two seeds is among the four that `a_node_dies_while_disks_with_slow_syncs_are_flooded` plays, so the attempt was not kept. **Left to try:** end the wait only for a queue that has little to send.

**Test.** `known_issue_it_waits_for_the_records_in_doubt_though_a_leader_has_answered`, which passed with the attempt.

## Leaving a live node for a dead one

With packed blocks, 3 of 100 seeds failed, and one was among those that the test plays. There, the light gateway lost patience during an election, hung up on a live node, and spent 0.7 s dialling the dead one.
A client now only dials a node that its entry node cannot reach, and moves if that speaks. The test passed after this, but other changes came in with it, and the hundred seeds were not played again. So the known issue stays.

## Narrow disks

The other two scenarios have narrow disks, and are no worse than they were. bfbccf96 and a3dea9c8 each fail one seed of ninety with 32 gateways, and two with 256.

In the two that we traced, the disks of both survivors did nothing for 2 s but copy committed records to the partitions' files, in jobs of up to 2 MB. Only the write-ahead log is paced, and it waits behind those.

| tried, on 60 seeds | failed | the longest wait of a write from before the death, in nine runs of ten | why it was not kept |
|---|---|---|---|
| two chunks in a job, not sixteen, with 32 gateways | none | 4.4 s, for 4.7 | Too little gain to risk the rate at which quick disks are written |
| a leader looks through 4,096 batches, not 1,024, with 256 gateways | none | 4.1 s, for 5.2 | It is four times the work in each turn of an overloaded leader, which the simulator does not charge for. It wants a run on real nodes |

## The fix

The wait now ends at a leader's answer, for a queue that has no more than 16 KiB to send. The expected failure is now `a_light_producer_waits_for_no_record_in_doubt_once_a_leader_has_answered`.
The floods of slow syncs passed 50 seeds with three nodes and 30 with five. But so they did without it, after the other changes of this release. So only that test shows the gain.
