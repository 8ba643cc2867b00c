# A frozen node had Connect start a source again from an old offset

**Found by** a review of bfbccf96. One node was paused for 20 s, and over 3,000 of an idempotent source's records were stored twice. **It is open.**

**Cause.** A worker gives its tasks up after 13 s without its coordinator. Records that wait at the frozen node then probably keep the task from committing its offset, and its next start makes them again.

**Why no rule of ours helps.** The copies come from a new producer, with a new id and new times, so they are new records by every sign. Kafka prevents this only with transactions, which tidelog lacks.
Nor can another node make Java leave a frozen one before its requests time out. That is from reading, and nothing was built.

**What changed.** docs/kafka.md said that idempotence stores each of a source's records once. It now says what is true, and the README has the issue.
`test_a_connect_source_that_starts_again_from_an_old_offset_is_stored_once` sends by hand what the two tasks do, and is expected to fail.
