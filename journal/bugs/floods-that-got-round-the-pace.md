# Some floods got round the pace, and kept light writers waiting

**Found by** a second reader of [the pace](votes-queued-behind-records.md) and of [the brake on reshards](large-key-tables-held-writes-up.md), who changed the flood's shape in the simulator.
It had only been four gateways with large records. Nothing was lost, doubled or reordered. The waits are those of a writer that asks little, and all are simulated.

| the flood | before | cause | fix | after |
|---|---|---|---|---|
| a death, with syncs of 300 ms | up to 6 s | Only nodes that lost a leader gave way, and for too short a time. The others kept the voters' disks full. | Any busy node that loses a peer gives way, for ten syncs. | 2.8 to 4.4 s |
| the same, in four partitions | over 5 s | Entries in flight were the limit, so the disk did not count as behind. The queue was full, and refused everyone. | Long, full rounds make a disk *busy*, which lets light callers go first. Small requests have 1 MB more. | 2.8 to 4.4 s |
| 64 gateways, 256 partitions, 3 MB/s | over 9 s | Every caller was light, and had 16 kB in each partition that needed no room. | All light callers have one share together, and at least 1 kB in each partition. | 2.3 s |
| 32 gateways, 4 partitions, small records | over 5 s | A leader looks through 1,024 batches for light callers, and the queue was many times that. | Such a queue keeps nothing beyond the hold time. | 1.4 s |
| a quiet stream's records of 20 kB, beside 128 flooded partitions | over 5 s | It waited for a full entry of every other partition. | Turns go by bytes. | 1.6 s |
| disks that go from quick to 7 MB/s | 6.7 s | Leaders went on proposing by the old allowance. | They stop once a round is overdue. | 2.9 s |
| keys that outrun a reshard's pieces | 4.6 s, and 15 s with tiny records | Under the brake, light callers stood in the heavy ones' queue. | They have the first half of each entry. | 0.3 s, and 3.3 s |

The scenarios are in `busy_disks.rs`, and the last is `a_light_producer_goes_on_while_a_heavy_one_waits_for_the_pieces`.

**A pause counted as a slow sync.** A node that was behind, slept for a minute and woke without its leaders would have taken next to nothing for over six minutes.
It now gives way for 3 s at most, and then has its old allowance back: `records_give_way_only_briefly_after_a_long_pause`.

## Small nodes on slow syncs saved too little

The audit's `overload` and `overload-under-fire` did not finish in their two minutes, with seed 7020645. Their nodes have 128 MiB, and so write 512 kB of the log in each sync.
Large entries went round the log only once 2 MB were queued, which is four syncs, and the pace took those for a narrow disk. That limit now shrinks with the log:
`a_small_node_places_large_entries_before_many_writes_have_queued`. A node with the default memory is as it was.

Side by side on a very busy machine, one run each, all of `overload` took 111 s before, 96 s after, and 86 s with no pace at all. So the pace still costs such a node about a tenth.

## What failed on the way

- **Rounds of four long syncs** were as quick as that, but a failover then took 5.4 s on one seed of 17.
- **Giving way wholly, or for longer,** did not shorten the failover while only some nodes did it.
- **Turns by what a partition had proposed** left the quiet stream at 6.3 s, and by what it asked for when it joined, at 6.9 s. A refused partition comes back with one small batch, and has a large one by its turn.
- **With pieces of 4 KiB and tiny records,** a producer that is refused sends a hundred pieces' worth in one batch, and two reshards of three were rolled back.
  A real piece holds about as many rows as a full batch, so the scenario now has that proportion.

## Cost

- After a death in a flood on slow syncs, heavy producers get next to nothing for 3 s. Over the nine seconds after it, the cluster saves about as much as before.
- Producers that queue over a thousand batches at a slowed partition are refused sooner, and send more again.
- Among many flooded partitions, a caller with over 1 kB in one of them may no longer count as light.

## A second reading

Order was attacked in `sim/tests/scenarios/overtaking.rs`, and held. [A peer that kept dying](a-flapping-peer-throttled-a-busy-cluster.md) held the flood back.

On real nodes with disks of 3 to 4 MB/s and syncs of 150 to 250 ms, it held for native producers, those of 0.2 too, for Kinesis and for idempotent librdkafka.
**It did not without an id, and that is [only partly fixed](a-batch-without-an-id-timed-out-at-a-busy-leader.md):** `tests/known-issues/stalls/busy_disks_hold_kafka_producers.py`. Requests timed out, and librdkafka sent them again.
In one run each, release 0.2 doubled records too but reordered none, and its light Kafka producers waited 10 and 17 s, where they now waited 20 and 42.
Probably a batch that timed out was then in the log already, and is now refused. A leader takes all of a node's Kafka producers for one caller, so none counts as light.

A test of the pace had held every round on syncs of 300 ms to 500 ms. It went to 750 when a round was given two syncs, and in a steady flood they do take 700 now.
`rounds_on_slow_syncs_are_short_during_an_election` holds an election's rounds to the old limit, and five of them, with the one under way, to five times that.
