# Clients deserted a live cluster for a drill

**Found by** a tester. A node was drained, and its machine was used to try a restore from a copy of the store. When the real nodes were restarted in turn, up to three producers in ten tried that address and stayed. It called all their records saved.

**Cause.** A client took any restored cluster that had one of its streams for its own cluster's successor, at once.

**Fix.** It does so only when every other address that it knows, or sixteen of them, has failed a new try since it saw that cluster.
The first fix counted earlier failures too, and a second tester showed that a few seconds without any network were then enough.

**Tests.** `a_producer_leaves_no_live_cluster_for_one_that_was_restored_from_it` and `a_producer_that_had_no_network_does_not_take_a_drill_for_its_cluster`.

**Cost.** After a restore, a client tries each address once more before it goes on.

## What is left

A client that can reach only the drill still joins it: `known_issue_a_producer_that_reaches_only_a_drill_takes_it_for_its_cluster`.
Left to try: the restored map could note that its store is not at the old one's URL, and refuse to be taken for a successor.

The same tester had a reader meet a drill, and then the real restore, which kept more. Its checkpoint lay in the gap that the real one had jumped over, so it skipped what only that had kept.
[That is now an error](a-drill-made-readers-skip.md), unless the drill was days before.
