# A restore listed false losses in a store that lists in no order

**Found by** reading S3's documents, and shown with a mock on loopback. Directory buckets list in no order, and the `object_store` crate promises none.

**Cause.** A listing was taken for the lowest 1,000 names above a given one, and the next began above its last. With more objects than that, a restore called objects lost that were there, and a sweep never saw some garbage.

| option | cost | |
|---|---|---|
| Refuse such a store at `init`. | Loses directory buckets, and a probe of a few names cannot prove an order. | rejected |
| List the whole folder and sort it. | 1,000 requests for each million objects, in every round of 5 s. | rejected |
| Trust a page that comes sorted. | A store whose shards each list in order would pass. | rejected |
| Follow the store's own tokens, and let a listing prove only presence. | In an ordered store, one HEAD for each object that really is missing. In any other, one for nearly each that is looked for, 24 at a time. | chosen |

The rejected ones were reckoned, not built. [`sizes.rs`](../../crates/tiering/src/sizes.rs) still hints where to begin, so an ordered store costs one request for a thousand neighbours, as before.

**The first form was too slow.** It asked for names in rounds of 24, and each round waited for its slowest. With 400 objects and a store in which a few requests in a hundred hang, a restore took over 20 s, and failed 3 seeds of 500 (830339, 830388, 830486).
Now 24 lanes each take the next name when free, a failed listing is retried, and a listing is followed for as long as each part finds 24 wanted names. That mended two.
In the third, the restore raced a cluster that still wrote catalogues, and looked for every object twice in each try, so it always lost. It now remembers what it has found.

**Tests.** The simulator's store now lists by a hash of the name, 32 at a time, and ignores the hint, in every run. `a_restore_finds_every_object_and_a_sweep_every_expired_one_in_a_long_listing` has a mutant. No real directory bucket was tried.

**Left.** In such a store a sweep of a very long history reads many pages of the map for each listing, since the names are not neighbours. It keeps 64 in memory at most.

## Three more from the same reading

- **A 409 on a conditional write** means "try again". `object_store` does so twice, and then reports it as it does a 412. A restore took that for "my marker is there already", and a later sweep could have deleted the objects which that marker protects.
  A name now counts as taken only if a HEAD finds it. To go by the error's code would not do for stores that answer 409 when the object exists.
- **S3 takes 10,000 parts,** which at 16 MiB is 156 GiB, and `--roll-bytes` has no limit. A cap on that would not help a partition that was sealed before the cluster had a store. So above 78 GiB the parts grow with the partition, and are equal within one object.
  The uploader holds two, which is about 440 MB for a partition of 1 TiB. Only the arithmetic is tested.
- **Versioning** was advised without the rules that expire old versions and delete markers. The manual now has them.
