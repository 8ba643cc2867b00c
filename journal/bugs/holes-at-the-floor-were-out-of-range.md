# Holes just after retention's floor were out of range

## The problem

Nothing records a slot's offset at retention's floor. A search takes the first kept record for the slot's start, and calls every lower offset out of range.
If [repeats](../numbered-readings.md) had left holes before that record, a consumer at one of them was reset though it had missed nothing. With `auto.offset.reset=latest` it then skipped records.

`a_consumer_is_not_out_of_range_at_repeats_that_follow_what_retention_has_deleted` shows it without the fix. It needs two slots: with one, the search begins at the floor and never meets it.
The random search cannot see it, since its checker does not know a hole's native offset.

## The options

Only the last was built.

| option | why not |
|---|---|
| carry the consumer on to the first record | One that really has missed records would not be told |
| keep each slot's floor in the map | The controller does not know where slots end. It would have to read a table before each deletion |
| ask a holder for the slot's first batch | A new call, for logs, sealed files and objects |
| **store a placeholder at the slot's first offset in a partition, if that would be a hole** | A floor is always between partitions. Every reader already passes transactions' markers, so no format changes |

A placeholder is the abort marker of transaction 0, which is never issued. A leader writes one when a slot's first offset in its term is a repeat's, so it needs no replicated state. A seek by time ignores it.

Compaction also makes holes. Where it drops a slot's first record in a file, it [leaves a placeholder](../../crates/compaction/src/starts.rs) too, if the topic has a retention or has had `DeleteRecords`.

## A retention that came later

A file that was compacted before its topic had either had no placeholders, so its consumers could be out of range once it did.

| attempt | outcome |
|---|---|
| Always write them | No file would become empty, and only empty ones go to pages. A compacted topic's splits and merges would stay in the map for ever |
| **Write them in each file that follows one with records** | Kept. Such a file could not go to a page yet anyway. The others follow only emptied partitions |
| Let an emptied partition expire without raising the floor | Undone. An independent test found that the earliest offset then stayed at 0, where kafka-python 2.0 rested, and that a fetch below a `DeleteRecords` was served |
| Delete an emptied partition only together with one that has records | Replaced by the next. It frees nothing anyway, and a reader of the whole topic has then missed something. It is the controller's choice, so it needs no version. It does not help another slot's consumer, since partitions go in one order. At most 512 wait so, and none if no sealed partition has records |
| **A second floor, which emptied partitions do not raise** | Kept. Only that one expires a place, and a reader between the two moves up to the first. The earliest offset goes by the first, but for a client that may be Sarama. A search notes that it has passed emptied partitions, and a fetch below a `DeleteRecords` is then out of range. A partition that follows a gap raises both, or its reader would not hear of the gap |

Three scenarios counted every stored record against the live values, and so failed on the placeholders. They now count those apart, and allow one for each slot of a file.

**Tests.** `test_a_cut_among_records_that_were_compacted_before_the_retention_stays_in_range` and `test_no_place_expires_with_a_partition_that_compaction_has_emptied`. `test_no_place_expires_when_an_emptied_partition_goes_with_another_slots_records` has the second floor, and both faults of the attempt that was undone.

**Cost.** Up to one small record for each slot in each file of a compacted topic. The map and each listing have the second floor only while it differs from the first.

The error stays where nothing is known: for a file that release 0.3 compacted, and one whose ancestors had all gone to pages.
