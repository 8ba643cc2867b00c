# An heir went on without keys that it could have had

**Found by** [readers of the heir's wait](an-heir-did-not-wait-for-its-keys.md). A resent `key_seq` was stored twice if the ancestor's object was from release 0.2, or was missing or damaged with no holder up.
A copy of the store that had the catalogue and not yet the object was enough. And an heir whose ancestor was in a lost page waited for ever.

**Cause.** An object without a table looked like one without keys. And no command could end a wait for the store, so the heir ended one for an object by itself, and none for a page.

**Fix.** It never goes on by itself.

- If the object has no table, or a damaged one, it [reads the records](../../crates/replica/src/rebuilt.rs). A table counts all earlier partitions too, so it goes back until one has a table.
  Only numbers that run on without a gap are called saved. Any lower one is `unknown`.
- Otherwise it waits, and `status` says for what. `partition force-seal` on that ancestor lets it go on, and deletes nothing. The map notes that for this heir alone, which from then on counts as following a loss.
  It then reads the parents' tables. Past a lost page, which alone names them, it takes the newest partition over each hash from the pages before.

| test, in `lost_tables.rs` or `waiting_heirs.rs` | shows |
|---|---|
| `an_heir_whose_ancestor_has_an_object_of_the_last_release_knows_a_resend` | the first case, which was expected to fail before |
| `an_heir_rebuilds_its_keys_from_all_the_objects_of_the_last_release` | the same through a split, a merge and pages |
| `an_heir_rebuilds_a_damaged_table_from_the_records_and_the_table_before` | a damaged table |
| `an_heir_waits_for_a_missing_object_and_knows_a_resend` | a missing object that is put back |
| `an_heir_waits_at_a_copy_of_the_store_that_has_the_catalogue_and_not_the_object` | a replica of the bucket |
| `an_heir_goes_on_from_earlier_tables_once_missing_objects_are_given_up` | one command for several objects, and the jump |
| `an_heir_goes_on_once_an_ancestor_in_a_lost_page_is_given_up` | a lost page, which was expected to fail before |
| `an_heir_goes_on_from_an_earlier_page_once_a_lost_one_is_given_up` | the keys from before that page |
| `an_operator_can_cut_a_long_rebuilding_short`, `the_keys_of_an_ancestor_that_can_be_read_cannot_be_given_up` | when the command works |

**A test that changed.** The known issue of the missing object demanded a write while it was missing, which is the fault. And it restored before a catalogue had called the partition archived, so the restore emptied that, and no heir ever looked for the object.
Its replacement waits for that catalogue, and demands the advice and then the repeat.

**Cost.** A range whose ancestor's object is bad takes no writes until someone acts. After a restore from a store of release 0.2, each range first reads its whole history, a chunk at a time, even if no record has a `key_seq`.
That has not been timed on a large store. The same command cuts it short, and keeps the newest numbers. In a stream whose keys expire, a resend of a rebuilt number is `unknown` and not `saved`, since its van may have begun again.
Version 3's map has two more fields, and one more edit.

**What failed on the way.** The map's first partition with safeguards does not tell which objects lack tables, since a restore leaves it at zero. That took a field of its own.

**Rejected.** Emptying the ancestor, as is done with one that has no copy. The log could then never have a record twice. But the object may only be late in a replica of the bucket, or have one bad chunk, and a page cannot be changed.

**What no fix can do.** Once an operator has let an heir go on, nothing that it can read tells a resend from a new record. Nor can records tell of a key whose last one has expired, or of Kafka's producers and claims. So a topic waits at a damaged table.
`known_issue_a_resend_is_stored_again_once_its_keys_have_been_given_up` is expected to fail.

**A second reader** found three bugs in the rebuilding: [its memory](rebuilding-keys-took-a-node-past-its-memory.md), [its trust in a clock](a-slow-clock-made-rebuilt-keys-expire.md) and [what cutting it short gave up](cutting-a-rebuilding-short-gave-up-too-many-keys.md).
The rest held, and is in `lost_tables_and_faults.rs`. A rebuilding outlasts its leader, an outage of the store, a split, a roll and a second restore. A wait ends with retention, with its stream, or by the command after every node has restarted. The command deletes nothing.
The tests of a missing object, a damaged table, cutting short and a refused command each fail without their rule, and now have mutants. The last passed if the command said "Done" and did nothing, and now demands the refusal.
The replaced known issue is stricter than the old one: it demands the same repeat, and the advice too.
