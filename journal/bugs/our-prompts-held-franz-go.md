# Our prompts held franz-go's writes for up to 30 s

**Found by** the audit. While nodes were killed in turn, franz-go's writes waited 10 to 27 s. Nothing was lost.

**Cause.** For 4 s after a loss, healthy nodes refuse a few batches, so that their client asks who leads. franz-go sends a refused slot nothing until it has asked, and asks every 5 s at most.
It asks through another connection, so it was prompted again and again. And when it did come back, it met the next kill's prompts.

**Fix.** franz-go's producer is prompted only for a node that is frozen or has vanished, and once. It finds a dead one for itself.

**Test.** `test_franz_go_is_prompted_once_for_a_frozen_node_and_never_for_a_dead_one`. With a kill every 3 s, 2,429 of 18,918 writes took over 5 s before, and up to 20 s. After it 209 of 19,547 did, and up to 12 s.

## What is left

After a failed dial it also holds that node's slots until it next asks, even if the node is back. No answer to a producer makes it ask sooner: that is from its source.
`test_franz_go_goes_on_as_soon_as_its_nodes_are_back` is expected to fail.
