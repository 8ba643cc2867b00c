# A record in doubt was lost, stored again, and read twice

**Found by** the audit's `every-api-restore`, in one run of three. A reader had been given a record whose ack never arrived. The restore lost it. Its producer
sent it again and answered `saved`, and the reader got it at a second offset. A forced seal did the same.

**Cause.** When a partition can no longer say what it stored, a record with a `key_seq` is put to the key table of its successor. That is right after retention, or
after a salvage that lost nothing. After a loss the table lacks what readers have seen.

**Fix.** The map keeps the hashes of each stream over which records may have been lost. There, a record that may have been stored before is `saved` if the key table has it, and
otherwise `unknown`, as [the documents](../../docs/force-seal.md#what-clients-see) had promised. The leader decides, so clients of release 0.2 get the same answer. The key's next record may jump over it.

| test | shows |
|---|---|
| `a_reading_in_doubt_that_a_restore_lost_is_not_stored_again` | a producer that outlives its cluster, with a known key and a new one |
| `a_reader_that_runs_through_a_forced_seal_gets_a_reading_in_doubt_once` | a reader too, and an heir that has split before the producer is back |
| `readings_in_doubt_are_settled_by_a_salvage_that_loses_nothing` | that nothing is `unknown` without need |

**Other ways.** Answering `unknown` in the client would have stopped keys after a salvage that lost nothing, where they may not jump. Going by the key's own row
would have missed new keys. A reader cannot drop the repeat itself, without a number for every key in its checkpoint.

**Cost.** One more field of the map, from cluster version 3. Records that were in doubt at a loss and never reached a node are `unknown` too, where they used to be stored.
At those hashes, for as long as the stream lives, a refusal of a `key_seq` whose ack is lost comes as `unknown`.

An application that sends a lost reading again on purpose has it stored, as it must be, and a reader that had the first gets the same `key_seq` again.

**Checks that were tightened.** The simulator let any key jump once any partition had been sealed by force, and excused `unknown` after any restore. Both now need a
partition over that key's hash that may have lost records, and a jump needs it to lie between the two records.

**A second reader** read it, and saw its mutant fail. It found no way to a second copy.
