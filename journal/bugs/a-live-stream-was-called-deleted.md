# A stream that had been made again was called deleted, or one key of it read as empty

**Found by** a review of bfbccf96. A stream was made again while one node was cut off from the others, but not from clients. A third of later commands failed: `consume --until-end` and `group reset` called it deleted, and `produce` gave its lines up.
If it was now a topic, `consume --key` printed nothing and succeeded.

**Cause.** Each took the stream from that node's map. It failed when it learnt better, though it had done nothing in the old stream. `--key` hashed the key as the old stream did, and read the new one at that hash.

**Fix.** A [reader or member](../../crates/client/src/machine/read/opening.rs) that starts from a name begins again when that proves to mean a later stream. A [producer](../../crates/client/src/machine/pool/producer.rs) that has had no record acknowledged holds its records for the next stream of the name,
unless one has an explicit hash or a receipt. If there is no such stream they fail, as before. `consume --key` checks its hash against the stream that its reader opened.

**Tests.** In `stale_entry.rs`: `one_key_is_read_by_the_hash_of_the_stream_that_is_read`, `a_reader_that_was_first_told_of_a_deleted_stream_reads_the_live_one` and `a_producer_that_was_first_told_…`.

**Cost.** A producer's first records, if they are under way while their stream is deleted and made again, may be read from the old stream and then be saved in the new one.
