# Numbers were forgotten at a restore or a forced seal

**Found by** a review. After a salvage that lost no record, a van's resend was stored again. One late duplicate became another van's first number, and its next
reading was refused for good. Idempotent Kafka batches in doubt were stored twice. After a forced seal, the library itself doubled 200 records that had a `key_seq`.
A group that was younger than the last catalogue was made anew, and skipped.

**Cause.** A partition that follows either was born open, with empty tables. Objects had no key table. A salvage did not read the coordinator shards.

**Fix.** Such a partition is now an *heir*. Its leader fetches the tables of the nearest ancestors that have a log, from a holder or from the store. It puts them in its own
log before any record, and no reshard goes on meanwhile. Objects keep the key table. A salvaged log's object, and the file of a forced seal, have the table of slots too.

After a possible loss each key may jump forward once, or a van whose last readings were lost would be refused for good. A number below such a jump is `unknown`, and never `saved`.
A producer of a slot may jump once too.

A salvage adds a catalogue with its folder's commits, if they are later. That needs no new format.

| test | shows |
|---|---|
| `a_salvage_that_loses_nothing_keeps_every_keys_numbers` | a resend is a repeat, and a gap is still refused |
| `after_a_restore_keys_go_on_from_the_archive_and_may_jump_once` | the same from an older object, and the jump |
| `a_forced_seal_keeps_every_keys_numbers_though_the_heir_loses_its_leader` | a new leader begins again |
| `a_batch_that_was_stored_before_a_forced_seal_is_known_after_it` | Kafka's producers |
| `an_heir_takes_writes_once_an_ancestor_without_holders_is_given_up` | it does not wait for ever |
| `a_salvage_keeps_a_group_that_no_catalogue_has` | groups |

**Cost.** Each object grows by its key table: 22 bytes and the key, for each key of its range. With 4 million vans that is about 140 MB at each roll of the whole stream.
An heir takes no writes until it has its tables, and waits for the store if only that has them. All but the groups needs cluster version 3.

**What is left.** [An heir whose ancestor gives no table](an-heir-went-on-without-keys-that-it-could-have-had.md) reads its records, or waits. Without a salvage, [only its running members](a-restore-made-a-young-group-skip.md) know of a group that is younger than the catalogue.

**A check that changed.** The simulator's review of a restored topic wrote as producer 1, at number 1,000, counting on that producer being forgotten (seed 4). It now uses an id that has no row.
