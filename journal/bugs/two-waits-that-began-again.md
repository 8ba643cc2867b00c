# Two waits that began again

Neither gave a wrong answer. The second was found by the fix for the first.

## `safe-to-stop` was never answered

**Found by** `a_node_is_safe_to_stop_only_while_the_others_are_up`, which failed once. Run 100 times, ten at once, it failed 8 times.
One of those had no answer in 60 s.

The controller holds the question until every member has reported afresh, or for two report intervals. That is 1 s in a small
cluster, and up to 4 s in a large one. A client leaves an entry node that gets nothing done for 0.8 to 1.2 s, and draws its figure once. So an impatient client
asked again through another node, as a new call, and the hold began again. With 72 nodes, no client in the simulator was ever told "not safe".

- **A shorter hold.** It cannot be shorter than the interval at which nodes report. Not built.
- **Recognise the question across connections,** as changes are by their nonce. That is a new wire format. Not built.
- **Answer a repeat of a held call with `Pending`,** as a group's coordinator already does. Chosen.

After that the same test passed 100 times of 100. Scenario: `an_operator_waits_for_a_large_clusters_reports`.

## A reader kept going back to a replica that had no leader

That change moved a few messages, and `both_sides_of_a_cut_lead_partitions` then failed: a saved record was not delivered within 3 s. Without the
change, the next seed failed in the same way, so the fault was old.

After a one-way cut, the two replicas that had the majority told the reader that they were slow, and the third had lost its leader but seemed well. A reader gave
its good holders five rounds before it tried the others. That assumed that a round fails at once, so that five take about 0.3 s. But a replica without a leader keeps
a reader for 0.5 s, in case an election ends. Five rounds took over 3 s.

The count is now a time, 0.3 s. The scenario was not changed, and its four variants pass on 40 seeds each.
