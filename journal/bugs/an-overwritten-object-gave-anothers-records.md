# An overwritten object gave another cluster's records

**Found by** a second reader, in the simulator. A node had an object's footer in memory. Another cluster's object then took its name, and a reader was given that cluster's records without an error.
A producer in doubt could be given that cluster's count, and so store a record twice or never. It takes a clone that uses the same names, or an endpoint that comes to mean another bucket.

**Cause.** Only the footer is compared with the map's digest. What was fetched later was checked by its pieces' own checksums, which know only the partition's id and the piece's place. So a piece of the same size from another object passed.

**Fix.** The footer has a checksum of each chunk, and of each piece of the producer and key tables. Those are now checked. A narrow reader fetches too little of a chunk for that, so the node then reads the object's last 32 bytes again, which include the footer's checksum.

**Tests.** `an_object_is_overwritten_by_another_clusters_after_its_footer_was_read` and `a_footer_takes_no_count_from_another_objects_producer_table`. Both fail without the fix.

**Cost.** A narrow reader takes three GETs for a chunk, one after another, where it took two. A wide one hashes the chunk once more. No format changes.

**Not covered.** An object that is swapped and swapped back between a narrow reader's three GETs. That would take a checksum of the index in the footer, and of the buckets in the index.
