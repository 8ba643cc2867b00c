# Readers that had gone kept the cache

**Found by** the simulator, in one seed of 140,000: a minute after all faults had ended, a reader of released history had still not finished.

When a node's cache for the object store is full, reads queue for room. Those of subscriptions that had ended stayed in the queue. Each
in its turn fetched a run, took one page of it, and left it to be kept for a second, in case its reader came back for more. With room for
one run, the queue moved at one read a second. Readers that restart often could do the same to a cache of any size.

Reads are now cancelled when their subscription ends. The scenario is `readers_that_have_gone_do_not_hold_up_the_next`.
That a run which is already fetched makes way too is shown by `a_run_that_is_left_half_read_does_not_hold_up_the_next_reader`: twelve readers take 0.15 s, and 11 s without it.
