# A limit on size emptied a stream

**Found by** a review. `--retention-bytes 20MB` on a stream of 21 MB left none of its 2,100 records, with no fault.

**Cause.** Retention deletes whole partitions, and took the oldest as soon as the stream was one byte over. When that partition was
most of the stream, most of the stream went. Pages of the map, a line above, had the right rule.

**Fix.** A partition goes only if the stream is still at its limit without it.

**Tests.** `a_limit_on_the_size_of_a_stream_that_is_just_over_it_deletes_nothing`, which is also a mutant's. The search now checks at
every such deletion that the limit is still there: 5 of the first 150 seeds failed that without the fix. `by_size` had allowed a stream
to fall 10% below its limit, and so had the bug written into it. Its window is as wide as before, and now begins at the limit.

**Cost.** A stream can stay over its limit by its oldest partition, for as long as that takes to become spare.
