# A reader stayed out of its zone for a minute

**Found by** an independent record of clients' requests. Release 0.3 has it too.

**How it showed.** After its zone's node was paused or cut off for 4 s, a native reader read from another zone for 64 to 67 s, in three runs of three. After a kill it was back in ten. Nothing waited or was lost.

**Cause.** The node calls itself slow for a moment around the fault, and a client shuns a slow node for a minute.

**Fix.** A node that is slow says so every second, and never says that it is well. So ten seconds after its last word the reader gives it the usual trial, for three seconds in place of one. If the node does not say it again, the reader pardons it and moves back.
Shortening the minute for every client was the other option. But a producer has no trial, and would go back to an entry node that is still slow.

**A wrong guess.** The first test expected a reader back 40 s after a stall of 25 s. The controller quarantines such a node for a minute, and the reader rightly stays away until that ends.

**Test.** `a_reader_comes_back_soon_to_a_node_that_was_slow_for_a_moment_and_not_before_it_is_well` stalls the node's disk, and only its long stall fails without the fix.
On three real nodes, in one run each, a reader was back 64 s after a pause of 4 s without the fix, and 15 s with it.
