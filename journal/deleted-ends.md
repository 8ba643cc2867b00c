# Who says that a consumer has missed nothing

A place is out of range only if a record that it would have delivered is gone. Sarama, KafkaJS and Flink all keep their last record's offset plus one, which may be a resend's hole or a marker.
Once retention has deleted that partition, something else must say that those offsets had no record.

## The design

**A slot's leader supplies it.** It sees every record, hole and marker as it stamps them. An entry that leaves a slot in such a *void* says so, with two starts: one for consumers that get aborted records, and one for those that do not.
Retention cuts only between partitions, so a slot keeps only the voids that its partitions ended in. A gateway asks for them only after a search has met the floor, and passes them as it does jumps.

**They survive a restore** because they are in the slot's table, beside its jumps. Children inherit that, the object store has it with each partition's keys, and an heir adopts it. A void is a fact about offsets that are never given again, so an old copy is never wrong, only short.

**Where nothing is known, the error stays.** That is so in these cases:

- The void is from below cluster version 5.
- The table was lost, or was rebuilt from a log by a salvage.
- The slot has since ended more partitions in voids than it has room for: 8,192 divided by the topic's slots, but at least 2 and at most 64. The consumer was then stopped for all those rolls, with records waiting.
- An aborted transaction was still open at a jump, or when a record that counts followed it, or while over three overlapped.
- The offsets were emptied by compaction.

## Native readers

They need none of this while they run, since their checkpoints move over empty pages. But one that was stopped before a last resend or marker, until that expired, was told that it had missed records.

Their places are a partition's own offsets. So a leader also notes the [*lull*](../crates/replica/src/slots/lulls.rs) that its partition ends in, and one slot keeps that beside its voids, in as much room again.
A reader that the floor has overtaken [asks the topic's leaders](../crates/client/src/machine/slots/lulls.rs) before it fails, and goes on if lulls lead from its place to the floor.
The error stays in the cases above, if a leader gives no answer in a few seconds, and for the shorter parent of a merge whose child has expired too.

That costs about 20 bytes in an entry that ends in a void. The tests are `test_a_native_checkpoint_has_expired_only_if_it_has_missed_a_record` and `no_lull_covers_a_record_that_counts`.

## The options that lost

Only the design above was built.

| option | why not |
|---|---|
| Take any consumer at the floor on to the first record | One that has missed records would not be told |
| Only move consumers past voids while they run | Sarama and Flink store a record's offset, and not their position. KafkaJS commits a gap only together with records |
| The map keeps each slot's deleted end, from a read of each partition before it goes | It is exact, even for compaction. But every byte would be read once more, often from the object store, and retention would wait for a store that is down |
| The map keeps it, from each partition's seal | That is a row for each slot of each kept partition, on every node |
| A placeholder that names the void's start, before a slot's first record in each partition | It is exact. But it takes an offset from every transactional slot at each roll, compaction must keep it, and a slot with no kept record still needs the leader's word |
| Store a void as a jump | A jump also means that producers' rows and ledgers may be lost |
| Keep every void until the floor has passed it | A replica does not know the floor, and a week of rolls is a thousand voids in each slot, copied at each roll |

Placeholders stay. They cover the offsets just *after* the floor, and need no room in a table.
