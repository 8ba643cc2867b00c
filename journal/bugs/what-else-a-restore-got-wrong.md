# What else a restore got wrong

**Found by** testers.

| how it showed | cause | fix | test |
|---|---|---|---|
| With two nodes on a machine, 51 of 64 restored partitions had two replicas on one, and took writes until they were moved. | They were put on neighbouring voters. | Each goes to the voter whose machine has the fewest. | `a_restore_puts_no_two_replicas_on_one_machine` |
| A restore that was repeated with the other of `--accept-gaps` and `--drop-after-gaps` succeeded, and did nothing. | Nothing said what the first had chosen. | If there was a choice, an empty object says which, and the other is refused. | the process test of those flags |
| A replay of the lines from the offset that the restore listed doubled 100 of 200 readings. | `salvage` said to go by that offset. But it is where something *may* be lost: below a tail that half of the folders have kept, or in an earlier restore. | It says to go by the partition's `end_offset`, which is exact in every case. The list says that it is not for that. | `a_replay_from_where_a_salvaged_partition_ends_doubles_nothing` |

**Cost.** A restore with either flag works out both maps, as one without did. The store has a new folder, `restored-with/`.

A forced seal's quiet heir was suspected of losing its keys to retention. It does not: `a_restore_has_the_keys_of_a_range_that_has_been_quiet_since_a_forced_seal`.

## What is left

- Nodes' zones are not known when the first map is made, so two replicas may share a zone until the controller has moved one.
- A released partition whose object was gone could not be given up. [Now it can](../ending-damaged-partitions.md).
