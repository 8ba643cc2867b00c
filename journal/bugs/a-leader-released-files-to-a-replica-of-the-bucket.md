# A leader released files to a replica of the bucket

**Found by** the random search, once its nodes saw different stores. Every holder deleted a file whose object was not in the cluster's store.

**Cause.** The metadata leader found a full replica of the bucket at the store's URL. That has the cluster's catalogues, so nothing gives it away. The leader uploaded its own files there, found them there, and released them.

**Fix.** The leader uploads a file only if no other holder can. So two nodes have seen an object before it counts. Test: `nothing_is_released_to_a_replica_of_the_bucket_that_only_the_leader_sees`.

**Cost.** In a cluster of three, two nodes do the uploading.

## A second reader

The leader was still the only witness if no other holder could upload, or if the uploader came to lead. And it always was for a page, and for a catalogue.

| fault | fix | test |
|---|---|---|
| Files were released, a page replaced part of the map, or a partition was called archived, with the object only in the replica. | The leader [asks the other voters](../../crates/tiering/src/second_look.rs) before each of those steps, and one must find the object. For the last it must find the catalogue too. | `a_leader_that_is_the_only_holder_releases_nothing_to_a_replica_of_the_bucket`, `no_page_is_left_in_a_replica_of_the_bucket_that_only_the_leader_sees`, `nothing_is_called_archived_by_a_catalogue_in_a_replica_of_the_bucket` |
| Back on the real store, it swept by the number of a catalogue in the replica, and deleted every real one. | A sweep does nothing unless it lists a catalogue that late. | the first of those |
| It took a restored cluster's claim for its own catalogue of the same number, and wrote the next. | Each round reads the first bytes of the newest. | `a_leader_that_returns_from_a_replica_of_the_bucket_does_not_write_over_a_restore` |
| Below version 3, an upload to another store was never made again, since that map cannot forget an object. | There the leader finds an object before the map names it. | `below_version_3_an_upload_to_a_replica_of_the_bucket_is_made_again` |
| A restore kept such an upload, and readers stopped at it. | It forgets an object that was never archived and is not there, and lists the loss. | `readers_get_past_an_upload_that_a_restored_store_never_had` |
| `status` went on naming a missing object, if its node next heard of the partition when that was in a page. | A retry that fails asks the page whether the object has been replaced. | `a_missing_object_that_has_been_replaced_is_not_reported_for_good` |

**Cost.** A new message, at version 3. Each other voter makes up to four small reads, or a listing, for each of those steps, and the leader one small read for each round. Nothing is archived or released while
none of them can use the store. Below version 3, each batch of uploads waits for a listing.

**What is left.** The leader and another voter may see the same replica, which is [dealt with below](#two-voters-on-one-replica). A sole voter with no other node up has nobody to ask, and release 0.2 asks nobody. The search takes a replica away from such leaders.

**The second look was read again,** for late and repeated answers, changes of leader, and voters that are dead, hung or on another store. That found [one stall](one-stray-holder-was-given-every-upload.md), and no wrong release.
The other voter checks only that a name is there. It does not read the object, nor tell two catalogues of one number apart.

## Below version 3

No message of version 2 asks a node to look for an object, so a leader that was the only holder still released to its replica.

**Fix.** The question changes nothing that is stored, so it need not wait for the cluster's version. It now goes to any voter whose build speaks version 3. The map says that of each run, and the question is sent only if that run
is the one that is connected, so a node that has been rolled back does not get it. Such a map cannot forget an object, so there another voter must also find an upload before the map names it.

**Tests.** `nor_does_it_below_version_3` and `a_leader_that_alone_runs_this_build_keeps_files_until_a_second_voter_does`. The first was expected to fail, with nodes that claimed to be release 0.2. They now claim this build, at version 2, since nothing can change that release.

**Cost.** A leader that is the only voter with this build archives and releases nothing, until a second has it. `status` then warns that partitions are late. And one message of version 3 is now sent below it.

**Rejected.** Releasing nothing below version 3: a cluster may stay there for as long as it likes, and its disks would fill. Releasing only what another node uploaded: the map does not say who did, so a new leader could not tell.

**A second reader** found no way for the question to reach release 0.2: nobody relays it, and what waits for a node is dropped when another run of it connects. The audit's `rolling-upgrade`, `upgrade-with-a-store`
and `restore-of-an-older-cluster` pass with that release's own program.

## Two voters on one replica

The third voter said that it did not find the leader's catalogues, and files were released all the same. Every node sees just what it would if the third were the stray.
That had been taken as a reason to go on, lest one bad endpoint fill all the disks. But a store that is down fills them too, and a saved record comes first.

**Fix.** While any voter that is up says so, no file is released, no page is made, and a holder that leaves passes its files on. The controller had that rule for a voter that was outvoted as leader, and now has it for all.
It hears only with that voter's next report, so the leader also checks the answers themselves, at the last step. Uploads and catalogues go on.

**Tests.** `nothing_is_released_to_a_replica_of_the_bucket_that_the_leader_and_another_voter_see` was expected to fail. Without the leader's own check it still fails on some seeds, after an election.
New are `a_holder_that_leaves_while_a_voter_sees_another_store_passes_its_file_on`, which fails without the controller's rule, and `files_are_released_again_once_the_voter_that_sees_another_store_is_stopped`.

Four tests demanded a release beside one stray follower, which is this bug with the stores' names swapped. They now demand, within the same limits, that the partitions be archived in the real store.
They demand the release once the endpoints agree, and three forbid it until then. Their variants with release 0.2 are as they were.
They are `a_holder_that_sees_a_replica_of_the_bucket_is_not_given_every_upload`, `archiving_goes_on_while_the_only_other_holder_sees_a_replica_of_the_bucket`,
`a_long_lineage_is_archived_past_a_holder_that_sees_a_replica_of_the_bucket`, and the variant `replica` of `one_other_voter_is_enough_for_the_second_look`.

**Cost.** One voter with a wrong endpoint makes all disks fill, until it is mended or stopped. `status` says so from the next catalogue on.

### What has no fix

No voter that sees the real bucket may be heard from: it is down, its store fails or is slow to answer, or there is none, as when the leader is alone.
Take two histories in which the bucket is copied at one moment, and those nodes are silent from then on. In one the others go on using the bucket, and in the other they are led to the copy, under the same URL.
Each request gets the same answer in both, and so does each message. So any rule releases in both or in neither. Nothing that was put in the bucket can tell, since the copy has it too.

To release in neither is to release nothing while one voter is down, and nothing ever in a cluster of one node, or indeed of any size, since all may be led to the copy together.
The records are then in the replica, and can be copied back. [A voter that is away is now waited for](an-absent-voter-was-not-waited-for.md), as long as the disks have room.

### A second reading of that fix

It found three bugs, which are fixed. Each test fails without its fix. [The four tests that changed](../changed-tests.md#four-tests-of-a-stray-follower) were wrong.

- **A voter that saw an unrelated cluster's store stopped all releases for good,** which it had not done before. It showed on real processes too. That store cannot be the real one, and its catalogues say so.
  The voter now reads the newest, reports whose it is, and disputes nothing: `a_voter_that_sees_another_clusters_store_holds_up_no_release`.
  A store that was restored from this cluster may be the real one, and still counts: `a_voter_that_sees_the_store_of_the_clusters_heir_holds_releases_up`.
- **An election ended the dispute.** The new leader released as soon as the other voter on the replica had looked, if the real store took up to 100 ms longer over a request.
  It now gives each voter that is up six rounds to say what it finds: `a_new_leader_waits_to_hear_from_the_voter_that_sees_the_real_store`.
- **So did one failed request to the real store.** A voter that has disagreed now gets six rounds again: `a_brief_failure_of_the_real_store_does_not_end_the_dispute`.

The wait must end, or one voter without a store would fill the disks. One that has no answer for longer is the case above, which has no fix.

**Cost.** After an election, releases and pages wait for the slowest voter, and for about 30 s if one that is up cannot use the store or runs release 0.2. A stray reads one catalogue in each round.

**Two mutants had survived** the first fix. That of the leader's own check now has the test of the election. That of the second look below version 3 now shows as a release that never comes, which its test calls a broken promise.

**One audit scenario of eleven failed,** before the last two fixes: `salvage-of-an-older-cluster`, seed 1, on R3. A node of release 0.2 "deleted" two old catalogues 0.7 s after the restore, and 1.6 s after it had been killed.
The audit's store holds some requests for 12 s, and dates each when it is carried out. 12 s earlier that fault was on, and the node had just written a catalogue. So the check is at fault. It was not run again.

### A reading of those three fixes

**One case was found, by test, and is fixed.** A catalogue names only the last cluster that had the store. After two restores, the real store passed for an unrelated cluster's, and the voter that saw it disputed nothing.
If the first cluster still ran, with two voters on a replica, it released files to that: `no_file_is_released_to_a_replica_of_the_bucket_once_the_real_store_has_been_restored_twice`.
Now any store that has been restored may be the cluster's. A second reader found no fault, by reading only: the change can only hold files back, and every later catalogue keeps the mark of a restore.
**Cost.** A voter that sees a stranger's store holds releases up if that store was ever restored, until its endpoint is mended or it is stopped. `status` warns meanwhile.

**The rest was only read,** and its tests run. The six rounds cannot last for ever under one leader, and a node of release 0.2 is sent no question. But they are rounds, so the 30 s grow with a map of several megabytes, up to twelve times.
They also begin again at each election, so while a live voter has no store, elections that keep coming sooner than that hold releases up.
