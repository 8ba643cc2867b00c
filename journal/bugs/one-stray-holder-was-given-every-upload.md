# One stray holder was given every upload

**Found by** a second reader, with a scenario in which one voter of three stays on a replica of the bucket. A partition was uploaded 78 times in a minute and never archived, so nothing after it would have been restored.

**Cause.** The stray's uploads work, so it reports no error. The leader finds each object missing, and the controller then chooses the same holder by the same rule. Earlier tests took the replica away after a few seconds.

**Fix.** Once a partition is late, its able holders draw lots for each attempt. That needs no memory of who has failed, so a change of leader loses nothing.

**Tests.** `one_other_voter_is_enough_for_the_second_look`, `a_holder_that_sees_a_replica_of_the_bucket_is_not_given_every_upload` and `a_long_lineage_is_archived_past_a_holder_that_sees_a_replica_of_the_bucket`.
Each fails without the fix. The last two also run below version 3.

**Cost.** Such a partition waits for 24 catalogues first. A late backlog is shared out by lot and not by the holders' queues, within the same limits for each.
If the leader and one holder see the same replica, the lots come to that holder in the end. The files are then released to the replica, where the other choice would have stalled.

**What that left.** The leader does not upload while another holder can, so a stray that was the only other holder still stopped its stream. And if the leader was the stray, it went on leading, and the real store got no catalogue.

**A second reader** found no way for the lots to release a file on one node's word: `late_partitions_are_not_released_to_a_replica_of_the_bucket_that_only_the_leader_sees`.
But while the leader was the stray, the others uploaded each waiting partition again and again, and nothing swept the real store. Six partitions left 222 objects there in 30 s of that scenario, and 348 below version 3.

## Finding the stray

**Fix** ([`strays.rs`](../../crates/tiering/src/strays.rs)). The leader asks the other voters whether they find each catalogue that it writes, by its first bytes. It asks the holders of a partition whose object it has missed, too.
A node that disagrees with the majority counts as one that cannot use the store, and the rules for that do the rest: `status` names it, others upload, and a leader hands over. An outvoted leader begins no upload meanwhile.
The lots remain for holders that run release 0.2.

A leader that alone sees the *real* store is outvoted just the same, and its successors would release files to their replica. So a voter that has been outvoted as leader goes on reporting that, until it finds a leader's catalogue.
Meanwhile no file is released, no page is made, and a holder that leaves passes its files on. A new leader first hears from every voter that may be up.

**Tests.** `archiving_goes_on_while_only_the_leader_sees_a_replica_of_the_bucket` and `archiving_goes_on_while_the_only_other_holder_sees_a_replica_of_the_bucket` were expected to fail.
New are `status_names_the_one_node_that_sees_a_replica_of_the_bucket`, `a_holder_that_is_no_voter_and_sees_a_replica_of_the_bucket_is_passed_over` and `nothing_is_released_to_a_replica_of_the_bucket_by_voters_that_have_outvoted_the_leader`.

`nothing_is_called_archived_by_a_catalogue_in_a_replica_of_the_bucket` demanded that nothing be archived for 4 s, which a successor now rightly does. It keeps that demand with a leader that hands over later.
A twin has the old timing, and demands at every step that the real store and its catalogue have whatever is called archived.

**On the way,** `an_heir_does_not_go_on_without_its_keys_because_its_leader_sees_an_old_copy_of_the_store` failed on its fourth seed, and a resend was stored twice. An heir takes an object for missing if its store's newest catalogue lists it,
and a metadata leader that sees an old copy writes just such a catalogue there. A guard against that was written, and dropped once heirs [no longer went on by themselves](an-heir-did-not-wait-for-its-keys.md). `status` may still call that object missing, beside naming the stray.

**Cost.** Two new messages. Each other voter reads a few bytes for each catalogue. After a leader has been outvoted, disks fill until the endpoints are mended, as they did before. After any election, releases wait for the voters' first reports.

**What is left.** The outvoted voter remembers that only while it runs. If it was right, and then stops, files are released to the others' replica, as they would have been before. With one of three voters down, a disagreement has no majority, and archiving waits.

## The handover, read again

A second reader found no new way to release a file to a store that lacks it, and three faults. Each test fails without its fix.

- **What the successors archived in their replica stayed there,** if the outvoted leader had been right. Once the endpoints were mended `status` was healthy, and the real store's catalogue named objects that it lacked,
  until their files were due for release, by default four hours later. Each leader now lists the objects of all that nodes hold once every other voter finds its catalogues, and again after any has disagreed. What is missing is uploaded again.
  It waits for all of them, since a stray leader would forget objects that the real store has. That costs a listing for each thousand such objects at each election.
  Below version 3 the map cannot forget an object, so `status` names it, and its files stay until it is copied or the version is switched on.
  Test: `what_was_archived_in_a_replica_of_the_bucket_is_uploaded_again_once_the_voters_agree`.
- **The lead went round for ever** among five voters that saw three stores, as when each zone has its own. A voter forgot that it had been outvoted on finding its neighbour's catalogue.
  An outvoted leader now stays unless the voters that are left could be a majority. Test: `the_lead_is_not_handed_round_while_no_store_has_most_voters`.
- **`status` blamed the one node that was right,** if the leader was the stray and the third voter was down. Whoever gave that node the leader's endpoint would have had files released to the replica.
  Without a fresh majority it now says that either may be the stray. Test: `status_does_not_blame_the_one_voter_that_is_up_for_its_leaders_replica_of_the_bucket`.

An outvoted voter that is paused or cut off protects no files meanwhile, any more than one that is stopped. That is a [known issue](a-leader-released-files-to-a-replica-of-the-bucket.md#what-has-no-fix).

**The changed test was not as strict.** With `down_after` at 8 s it and its twin still fail without the second look. But it had also been the one test of a sweep that meets the real store, and it no longer got there,
since an outvoted leader begins no upload and so writes few catalogues. `a_sweep_by_a_catalogue_in_a_replica_of_the_bucket_leaves_the_real_store_its_own` now does so on purpose.
Three other mutants of the store survived their tests too, where one rule covers for another. Two now name other tests, and one has `nothing_is_released_to_a_store_that_most_holders_do_not_see`.
The other changed tests are as strict as before. `nor_does_it_below_version_3` no longer runs nodes of release 0.2, which still have that bug.

**Another reader** of those three found that the look was given up if the store failed to answer for an object that it did not list. That object stayed missing until its file was due for release.
The leader now looks again at each catalogue until it has an answer. Test, which fails without it: `what_was_archived_in_a_replica_of_the_bucket_is_looked_for_until_the_store_answers`.
By reading only: no object is forgotten unless it has a live holder, and the other two fixes change only who leads and what `status` says.
