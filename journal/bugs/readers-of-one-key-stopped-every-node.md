# Readers of one key stopped every node

**Found by** an independent test of readers. Release 0.3 has the same code.

**How it showed.** With released history, a full cache and two readers of the same `--key`, a node aborted with "it is being fetched". The readers moved on, and ended the other nodes too.

**Cause.** A key's run that has been read from its middle is kept aside, for a seek by time. But fetching the next chunks could push it out first, and it was then kept with no pages. The next reader found no page in it, and waited for a fetch that did not exist.

**Fix.** A run that has been pushed out is not kept.

**Cost.** None.

**Test.** `a_keys_run_is_fetched_again_if_the_next_has_pushed_it_out`.
