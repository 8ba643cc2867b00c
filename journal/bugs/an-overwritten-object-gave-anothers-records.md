# An overwritten object gave another cluster's records

**Found by** a second reader, in the simulator. A node had an object's footer in memory. Another cluster's object then took its name, and a reader was given that cluster's records without an error.
A producer in doubt could be given that cluster's count, and so store a record twice or never. It takes a clone that uses the same names, or an endpoint that comes to mean another bucket.

**Cause.** Only the footer is compared with the map's digest. What was fetched later was checked by its pieces' own checksums, which know only the partition's id and the piece's place. So a piece of the same size from another object passed.

**Fix.** The footer has a checksum of each chunk, and of each piece of the producer and key tables. Those are now checked. A narrow reader fetches too little of a chunk for that, so the node then reads the object's last 32 bytes again, which include the footer's checksum.

**Tests.** `an_object_is_overwritten_by_another_clusters_after_its_footer_was_read` and `a_footer_takes_no_count_from_another_objects_producer_table`. Both fail without the fix.

**Cost.** A narrow reader takes three GETs for a chunk, one after another, where it took two. A wide one hashes the chunk once more. No format changes.

**Still open.** An object that was overwritten at any time after its footer was read, and is put back between a narrow reader's second GET and its third:
`known_issue_an_overwritten_object_that_is_put_back_during_a_narrow_read_is_believed`. No fix has been tried.
One would be a checksum of the index in the footer, and of the buckets in the index, which is a new format. Another would be to make each GET conditional on the footer's ETag.

## A second reading

**Run,** in `reads/tests.rs` and the store's scenarios: wide and narrow readers refuse an overwritten object, and read it once it is put back.
That found [a footer that outlived its object](a-lost-objects-footer-hid-its-successor.md).

**Only read.** No sound object is refused, and no reader is given its end early:

- Release 0.2 made the footer's checksums in the same way. No object that it wrote was tried.
- Replicas cut an object's chunks alike, and its size of chunk is no setting. The records in memory are kept by chunk number, so **a release that changes that size must keep them by object too.**
- A node that serves for a silent holder takes the end from the map, and sends it only after all before it. The footer must have the map's digest.
- A reader gives up on a bad object only if its partition is released. Otherwise it waits for the holder.
