# Intact folders could not be salvaged without a store

**Found by** a review. The metadata group lost its majority, and a partition had all three replicas. But `salvage` needed a store that had been named before the loss.

**Fix.** `salvage DIR --object-store URL` claims an empty store in the old cluster's name, and the restore takes its map from the folders. The URL goes in the
`salvaged` file, so that a node can still withdraw. The test is `the_folders_of_a_cluster_that_had_no_store_are_salvaged_into_one`.

**Cost.** The new cluster must keep that store.
