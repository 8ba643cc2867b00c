# A leader released files to a replica of the bucket

**Found by** the random search, once its nodes saw different stores. Every holder deleted a file whose object was not in the cluster's store.

**Cause.** The metadata leader found a full replica of the bucket at the store's URL. That has the cluster's catalogues, so nothing gives it away. The leader uploaded its own files there, found them there, and released them.

**Fix.** The leader uploads a file only if no other holder can. So two nodes have seen an object before it counts. Test: `nothing_is_released_to_a_replica_of_the_bucket_that_only_the_leader_sees`.

**Cost.** In a cluster of three, two nodes do the uploading.

**What is left.** The leader is still the only witness if no other holder can upload, or if the uploader comes to lead before its object is looked for. And two nodes may see the same replica. To wait for a second node would stop
archiving just when a file has one copy left. The objects are in the replica, and a reader gets an error that names them. Test: `known_issue_a_leader_that_is_the_only_holder_releases_to_a_replica_of_the_bucket`.
So the search takes a replica away from a node that comes to lead. Without that, 8 of 300 such runs fail.
