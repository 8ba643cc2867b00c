# An overwritten object gave another cluster's records

**Found by** a second reader, in the simulator. A node had an object's footer in memory. Another cluster's object then took its name, and a reader was given that cluster's records without an error.
A producer in doubt could be given that cluster's count, and so store a record twice or never. It takes a clone that uses the same names, or an endpoint that comes to mean another bucket.

**Cause.** Only the footer is compared with the map's digest. What was fetched later was checked by its pieces' own checksums, which know only the partition's id and the piece's place. So a piece of the same size from another object passed.

**Fix.** The footer has a checksum of each chunk, and of each piece of the producer and key tables. Those are now checked. A narrow reader fetches too little of a chunk for that, so the node then reads the object's last 32 bytes again, which include the footer's checksum.

**Tests.** `an_object_is_overwritten_by_another_clusters_after_its_footer_was_read` and `a_footer_takes_no_count_from_another_objects_producer_table`. Both fail without the fix.

**Cost.** A narrow reader takes three GETs for a chunk, one after another, where it took two. A wide one hashes the chunk once more. No format changes.

**That left** an object that is put back between a narrow reader's second GET and its third. [Ties](#ties) have replaced the third.

## A second reading

**Run,** in `reads/tests.rs` and the store's scenarios: wide and narrow readers refuse an overwritten object, and read it once it is put back.
That found [a footer that outlived its object](a-lost-objects-footer-hid-its-successor.md).

**Only read.** No sound object is refused, and no reader is given its end early:

- Release 0.2 made the footer's checksums in the same way. No object that it wrote was tried.
- Replicas cut an object's chunks alike, and its size of chunk is no setting. The records in memory are kept by chunk number, so **a release that changes that size must keep them by object too.**
- A node that serves for a silent holder takes the end from the map, and sends it only after all before it. The footer must have the map's digest.
- A reader gives up on a bad object only if its partition is released. Otherwise it waits for the holder.

## Ties

No look at the object before or after a GET says what that GET found. So each answer must prove itself.

**Fix** ([`ties.rs`](../../crates/storage/src/object/ties.rs)). From version 3, each chunk of an object ends with a second checksum of its index and of each bucket, seeded with the partition's digest, which the map has.
A narrow reader fetches the index, the ties and its buckets. Another object's pieces fit neither our ties nor, under our digest, their own. If the index does not fit, as in any older object,
the node makes room for the whole chunk and checks that against the footer. Ties lie where the entry table may have padding, so release 0.2's decoder passes over them.

**Tests.** `an_object_that_changes_during_a_narrow_read_gives_its_own_records_or_none` replaces the one that was expected to fail. Each of six GETs finds either object, in all 64 orders, in either format,
and the other's index may also hide the reader's hash. It fails without the check of the index, without that of the buckets, and without the digest.

**Cost.** A new format of object, with 5 KB more in each 16 MiB. A narrow reader still takes three GETs, and fetches half of that 5 KB on average.
**In an object from before version 3 it now takes five GETs and the whole 16 MiB, where it took about 30 KB,** and damage anywhere in that chunk stops it. Such objects are not rewritten.

**Rejected.** ETags: a folder has only a file's time and size for one, and a sound copy that is put back may get another. Seeding the pieces' own checksums with the digest: `dump` finds an object's records without its footer, and so without the digest.

### A second reading of ties

It found no bug. These ran on real processes, with release 0.2's own program where it is named.

- **0.2 cannot meet an object with ties.** This build writes none at version 2, and 0.2 restored such a store. After `upgrade --to 3`, 0.2 refuses both the node's folder and the store's catalogue.
- **Memory.** 64 readers of one key each, in 60 MB that 0.2 had archived, all got their records. A node with `--memory 256MiB` peaked at 168 MiB.
- **A thin link still serves them, slowly.** Ten such readers of a 30 MB object took 105 s at 3 MB/s. They wanted 3 MB and the node fetched 315 MB, since **readers of different keys do not share a chunk.**
- A restore of a stream with an object of each kind gave every record, to a wide reader and a narrow one. `dump` read all of an object with ties.
- By reading only: two holders that differ for a moment on the cluster's version make different bytes. Each attempt has its own name, and nothing compares two of them.
