# Retention kept an upgrade from ever ending

**Found by** a review of bfbccf96.

**How it showed.** A topic at its retention was written faster than `upgrade --to 3` could read it. Every try failed with "the checkpoint has expired", and the cluster stayed unhealthy.

**Cause.** The read of old keys was an ordinary reader's, which stops once records expire ahead of it. Each try began again, with a later end.

**Fix.** That reader passes over what has expired, which it has no use for. Its end is fixed at its start, so it always gets there.

**Test.** `a_reader_that_has_no_use_for_expired_records_passes_over_them`.

**Cost.** One more field in `ReaderOptions`.
