# A give-up that failed had taken effect

**Found by** an independent test of recovery. Its output was not found, so the cause is from reading.

**How it showed.** `node give-up --accept-loss` exited with 1, and the node was given up all the same.

**Cause.** The command tells every node, which cannot be undone, and then forces seals. If one of those failed, it printed only that error, which could be a plain refusal.

**Fix.** Any failure after it has begun says so, and what to do. Its JSON has the outcome `unfinished`. It still exits with 1, since partitions may still wait.

**Cost.** None.

**Test.** `a_give_up_that_cannot_finish_says_that_it_has_begun`.
