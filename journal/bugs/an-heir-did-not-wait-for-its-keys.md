# An heir did not wait for its keys

**Found by** a second reader. A partition was sealed by force while its parent's holders were only away. They came back, and a resent `key_seq` that was in the log was stored again.

**Cause.** [An heir](numbers-were-forgotten-at-a-restore-or-a-forced-seal.md) went on without a table whose holders had been silent for 2 s, or had not given it for a minute. Neither shows that the records are gone, and the operator
had accepted no loss of them. The rows of Kafka's producers and the lists of claimed keys are in the same table.

**Fix.** Both limits are gone. The heir waits until a holder gives the table, or an operator gives that ancestor up. `status` names the ancestor and the command. If the ancestor's object is bad, the heir now goes back to any holder that is up.

**Tests:** `an_heir_waits_for_holders_that_are_away_and_knows_a_resend` and `an_heir_takes_writes_once_an_ancestor_without_holders_is_given_up`.

**A test that changed.** The second replaces `an_heir_takes_writes_though_no_ancestors_holder_is_left`, which demanded the fault. It has the same losses, and demands the advice, and the same write within 5 s of taking it.

**Cost.** Such a range takes no writes until a holder returns or the operator acts, once for each lost ancestor in a row. Its readers waited at those already. If every holder is up and lacks the file, one must be stopped before it can be given up.

**Rejected.** Answering `unknown` for keys that the table might hold. That is every key, so no numbered record could be stored.

**What was left.** With a bad object and no holder up, the heir still went on. That, and all else that is called left below, has been [fixed since](an-heir-went-on-without-keys-that-it-could-have-had.md).

## A second reader

The new test is as strict as the one that it replaced: the same losses, the same write and the same limit, counted from the operator's word. The tests below are in `scenarios/waiting_heirs.rs`, and each failed before its fix.

| fault | fix | test |
|---|---|---|
| A leader that saw an empty store, as with a folder that is not mounted, took the object for missing. A resend was stored twice. | An object counts as bad only in a store that has this cluster's catalogue. | `an_heir_does_not_go_on_without_its_keys_because_its_leader_sees_an_empty_store` |
| Once an heir had turned to a store that failed, it never asked a holder again. | It asks both until one answers. | `an_heir_turns_back_to_a_holder_that_returns_while_the_store_fails` |
| Once it had found an object bad, it never read it again. Beside a holder that lacked the file, it waited for ever. | The same. It goes on without a table only just after a read has failed. | `an_heir_reads_an_object_that_is_put_back_if_the_holder_lacks_its_file` |
| `status` took any heir without records to be waiting. So it said to give up an ancestor whose holder was only restarting, which would have lost its records for nothing. | A leader that has waited for 2 s lists the heir among what it lacks. The report's format is the same. | `status_does_not_say_to_give_up_an_ancestor_whose_keys_an_idle_heir_has` |
| It did not name an heir that waited for the store. | It names every heir that waits. | `status_names_an_heir_that_waits_for_the_store` |

Where every holder is up and lacks the file, `status` now says to stop one first. These held: a forced seal of an heir that was still waiting, an ancestor that expires, and a slow holder beside a missing object.
Mixed builds cannot meet an heir, which needs version 3.

**Cost.** A leader that sees another store now waits, until that is mended or it is stopped.

**Also left.** No command gives up an ancestor in a page that is lost, so its heir waits until the page is put back or expires.
An object from before version 3 has no table.

## A third reader

Three faults were found in those fixes. Each test is in `scenarios/waiting_heirs.rs`, and failed before its fix.

| fault | fix | test |
|---|---|---|
| A leader that saw an old copy of the store found this cluster's catalogue there, and took the object for missing. A resend was stored twice. | An object counts as bad only if that store's newest catalogue lists it. | `an_heir_does_not_go_on_without_its_keys_because_its_leader_sees_an_old_copy_of_the_store` |
| The same happened if the store came back between the read of the object and that of the catalogue. | The object is read again after the catalogue. | `an_heir_does_not_go_on_without_its_keys_because_the_store_comes_back_in_mid_read` |
| With two ancestors, `status` said to give up one whose keys the heir had, while it waited for the other. | The heir reads those without an object last, and `status` names only the last that is out of reach. | `status_does_not_say_to_give_up_an_ancestor_whose_keys_an_heir_has_while_it_waits_for_another` |

By reading only: no node of release 0.2 can get a report that lists an heir, and such an entry cannot make a node seem to hold a file.

**Cost.** An heir goes on past a bad object only once a catalogue lists it. `status` names an heir's lost ancestors one at a time.

**Also left.** A copy of the store that has the catalogue and not yet the object looks like a store that has lost it.

## A fourth reader

`status` named no ancestor if another of the same heir was in a page. That is [reproduced and fixed](a-page-hid-an-heirs-ancestor.md).

By reading only, the third reader's fixes add no wait without an end while catalogues are written: the next one lists the object, and the heir takes the object's name from the map anew at each try.
While none is written, an heir whose ancestor's object is bad and not yet listed waits, and `status` says that it does.

**Also left.** A leader reports that its heir waits, but not for whom. Say that the heir has read one ancestor, whose holders then go down, and that it waits for another that
`status` takes to be within reach, such as one on a stalled disk. Then `status` names the first, though its keys are not needed. To be exact, the report would have to name the ancestor.
