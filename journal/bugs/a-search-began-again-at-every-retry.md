# A search for an offset began again at every retry, and held up its connection

**Found by** a review of bfbccf96, as what was left of [an earlier bug](the-earliest-offset-was-never-found.md).

**How it showed.** A quiet slot's earliest offset was never found behind 400 partitions in a store that took 30 ms for a GET.
And while one partition had no majority, a new librdkafka consumer got nothing from the healthy slots that shared a connection with it.

**Cause.** ListOffsets dropped a search after 8 s, and the retry started from nothing. librdkafka sends a request for each slot, and they were served in turn,
so sixteen dead slots held the connection for two minutes, again and again. A request's topics were taken in turn too.

**Fix.** A connection [keeps its unfinished searches](../../crates/kafka/src/fetch/searches.rs), and a retry takes one up. Each is waited for until 8 s after it began, so only once.
Requests are begun as they are read, sixteen topics at a time, and share one reader for each topic. An end that an earlier request's search has found is asked for again.

**Tests.** `test_searches_in_a_partition_that_is_down_are_waited_for_together_and_once`. The deep search was checked with the review's script, since it needs a slow store.

**Cost.** A search that nobody asks for again keeps its memory for 30 to 60 s. The retry of an unfinished one fails at once, so a client's own backoff sets the pace.

**Left.** A client that hangs up between its retries starts afresh. A reader runs 64 searches at a time, so that many in history which cannot be read keep that topic's others waiting.
