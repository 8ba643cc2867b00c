# A well compressed batch reordered Java without an id

**Found by** a review of bfbccf96, with no fault: zstd, batches of 256 kB and repetitive JSON put up to a third of a key's records behind later ones.

**Cause.** Java fills a batch by its compressed size. One of over 3.5 MiB unpacked got `MESSAGE_TOO_LARGE`, so Java split it and sent it again, behind those that were in flight.

**Fix.** Such a batch is [read in pieces](../../crates/kafka/src/records/pieces.rs), once to check it and once to queue each piece as a batch of its own. Beyond 64 MiB it gets an error at which Java does not split it.
To give its records turns would not do, since Java sends refused batches again last first.

**Test.** `test_a_batch_of_javas_that_is_too_large_to_store_at_once_is_not_split`.

**Cost.** It is unpacked twice, and has no offset if other records come between its pieces. If one piece has a native producer's key, earlier pieces stay stored though the batch fails.
A batch with one record of over 1 MiB now fails as a whole.
