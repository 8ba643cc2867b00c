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

**What is left.** Two nodes may see the same replica. A sole voter with no other node up has nobody to ask, nor has any leader below version 3:
`known_issue_below_version_3_a_leader_that_is_the_only_holder_releases_to_a_replica_of_the_bucket`. The search takes a replica away from such leaders.

**The second look was read again,** for late and repeated answers, changes of leader, and voters that are dead, hung or on another store. That found [one stall](one-stray-holder-was-given-every-upload.md), and no wrong release.
The other voter checks only that a name is there. It does not read the object, nor tell two catalogues of one number apart.
