# An heir's ancestor was deleted under it, and resends were stored again

An heir reads its keys' numbers from its ancestors, and passed over any that had left the map. Independent tests of the store, of the migration, of the operator's tools and of the core found four ways to take one too soon.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a restore under a failing S3, a resend was stored behind reading 18 | A round absorbed the parent meanwhile | The heir goes on from the absorber, which has its last member's tables | `an_heir_whose_parent_is_absorbed_meanwhile_reads_the_absorbers_tables` |
| An heir's wait ended by itself, and every key was forgotten | Retention or `DeleteRecords` took the ancestor | Neither takes what an heir without records may need | `a_wait_for_a_missing_object_outlasts_its_retention` |
| A restore from a sound store forgot the keys of a topic that was being trimmed | A vacant partition went before any later one was archived | It waits for that, and its child rolls | `a_restore_has_the_keys_of_records_that_were_just_deleted_on_request` |
| A restore forgot a key of release 0.2 | Those objects have no tables, and compaction dropped the numbered records | They are compacted only once a later object has tables, and an empty partition rolls for that | `a_restore_has_the_numbers_of_records_that_compaction_has_dropped_from_an_object_of_release_0_2` |

No report says that an heir has its tables. But it takes no record and cannot roll before then, so either proves it, and an idle heir is rolled when its ancestor is due (`map/needed.rs`).
The controller alone decides all this, so it holds at version 4 too. A forced seal that overtakes an expiry voids it from version 5.

| option | why not |
|---|---|
| go by the heirs that report a wait | They report only after two seconds without progress, and not while they have no leader |
| add that to the report | It would need version 5 |
| hold all of the stream | Older history must still make room on full disks |
| have retention by age or size wait for a later object too | The disks would fill while the store is down. Partitions roll well ahead of it instead |

Two tests demanded that a wait ends when its ancestor expires. Their successors, the one above and `an_heir_keeps_its_ancestor_from_expiring_until_it_has_its_keys`, demand that the resend is known, that writes go on and that the partition then expires.

**Cost.** While an heir waits, its stream keeps the ancestor and all later history. Beside a store that is down, `DeleteRecords` frees no space. An idle heir rolls once more.
