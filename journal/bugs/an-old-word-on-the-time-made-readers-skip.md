# An old word on the time made readers skip

**Found by** an independent test of [the fix for wrong clocks](wrong-clocks-spoiled-spans-of-time.md). Release 0.3 does not have it.

**How it showed.** Three nodes' clocks were an hour slow, and were put right together. `--from` that moment then gave none of the next ten records. It was the same if the leader's clock had been put right earlier.
Fast clocks that were put right caused no skip, but dated the next records ahead.

**Cause.** A node dated records by the controller's last word on most clocks. That is up to two reports old, so it outvoted three right clocks.

**Fix.** While its clock is outvoted, a node holds its replicas' requests for a [recount](../../crates/node/src/wall_clock/recount.rs) that began after they came. It asks up to four peers for their clocks, and drops the word if a majority, with itself, agrees with its own.
It then ignores the controller for 5 s. Without that, the old word came back and rolled its partitions.
That needs no metadata leader, so the rule by which a word lapsed 5 s after a step has gone.

| option, none of them built | why not |
|---|---|
| Never date a record before the node's own clock, or believe a forward step at once | One fast clock would misdate records again |
| After a step, hold writes until the next word | That takes most of a second, and misses a leader whose own clock has not stepped |
| Have an outvoted node hand over its leads | The controller would hand them back, and a lone replica has nobody to take them |

**Tests.** `test_a_start_passes_no_record_from_after_the_clocks_were_put_right` and `no_record_is_misdated_once_most_clocks_have_been_put_right`.

**Cost.** Two messages of version 5. At a node whose clock is over 10 s from most, each write waits for one or two round trips, of at most 250 ms each. Others pay one comparison.

**Limits.** The word stands if too few peers answer in that time, or over 1 MiB waits. In a cluster of over five, the four are only a sample, so two that share a node's error bear it out.
