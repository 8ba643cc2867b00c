# What a restore and its tools left out

**Found by** a tester of 4e9716c8, but for the last, which was a known issue.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a restore, a quiet range had forgotten its keys, and stored a resend again. Nothing was listed or warned of. | An empty partition never rolled, and retention took the last object with its key table. | With a store, a partition that has keys rolls once its parent is half its retention old, or among the oldest quarter by size. The empty one that this leaves expires only with later records. | `a_restore_has_the_keys_of_a_range_that_has_been_quiet_for_longer_than_its_retention` |
| A replay of `dump` stored nothing and succeeded, or used up its keys' jumps and locked their vans out. | Its lines had a bare `key_seq`, as those that are set aside once did. | They are the same lines now. | `what_dump_prints_is_stored_only_where_the_stream_lacks_it` |
| After the upgrade, a salvage did not put back a lost object from before it, and said nothing. | It tried that object without a key table, but still with ties, so no size fitted. | It leaves out both. It names any object that it cannot mend. | `an_object_from_before_the_upgrade_is_made_again_by_a_salvage` |
| A restore said that nothing was lost, though an object was damaged. | It looked only at sizes. | It reads back the latest 128 MiB, of which old folders are likeliest to have files, and says that it has read no more. | `a_restore_lists_a_recent_object_that_is_damaged` |

**Cost.** An idle partition with keys writes its table to the store once, and twice in each retention while the rest of its stream is written to. At first it rolled for ever, and the simulator found a cluster that never came to rest. A record that is replayed from `dump` has no `key_seq`. A restore takes as much longer as that read does.

## What is left

- Only reading shows damage, and a cluster serves nothing until its restore has listed its losses. To read a month's history first would keep it down for hours or days.
  So it no longer says without reserve that nothing is lost. Left to try: have the command read the rest once the cluster serves, and list that afterwards.
- Retention does not wait for the store. So the keys are still lost if that is down from the roll until the parent expires, and the cluster is then lost too. That is from reading.
- A tester then found partitions that missed their roll: too many at once, an heir, and those whose records had expired before the upgrade or the store. Now one also rolls once its table has gone: `a_second_restore_has_the_keys_of_a_range_that_has_been_quiet_since_the_first`. For those, the store lacks the keys until the next catalogue after that roll.
