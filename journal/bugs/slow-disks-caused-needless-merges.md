# Slow disks caused needless merges

**Found by** [a run of the mutants](../mutants-of-release-0.3.md#three-scenarios-fail-with-their-rule).

**How it showed.** With syncs of 400 ms and a steady load, the autoscaler merged partitions, and writes waited longer still.

**Cause.** It took what was saved for all that was offered, unless over a third of the nodes were overloaded. Commits took seconds, so the backlog stayed in the producer, and no node's queues were full.

**Fix.** A leader reports that its load may be waiting, as it does when it refuses keys, for 3 s after it has refused a batch, cut credit, or owed an ack for a second. Its stream merges nothing meanwhile.
With only refusals and cuts, 2 seeds of 40 still merged. With late acks too, none of 60 did.

**Cost.** A stream that is always held back keeps its partitions. No format has changed.

**Test.** `partitions_are_not_merged_because_the_disks_take_less_than_is_offered`, on the seed that showed it too.
