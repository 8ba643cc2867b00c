# Values that end in their own checksum all looked alike

**Found by** an outside tester, and reproduced on bfbccf96 in eight runs of eight. Apache Kafka 4.4.0 loses a record there too, with any values, since it goes by numbers alone.

**How it showed.** After one kill, a KafkaJS record was acknowledged at another's offset and never stored. That other was stored twice.

**Cause.** A slot knew a record by its CRC-32C, and all values that end in their own have the same.

**Fix.** Records, and apart from them their times, are known by [128 bits of SHA-256](../../crates/protocol/src/fingerprint.rs). So are a topic's name among a writer's failed batches, and the retries of a producer without an id.
Shorter ones are left only where a match has something refused. Rows and entries that have checksums are still read, and judged by those.

**Tests.** `values_that_end_in_their_own_checksum_are_told_apart`, and `a_row_and_an_entry_that_have_checksums_are_judged_by_those`.

**Cost.** A leader hashes each idempotent batch. A row grows from 140 to about 500 bytes. Entries and rows have new forms at cluster version 3, which bfbccf96 cannot read.
