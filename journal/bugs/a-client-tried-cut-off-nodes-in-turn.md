# A client tried nodes that were cut off, one after another

**Found by** a whole run of the mutants, which plays each scenario on 30 seeds. Seed 14 of `most_entry_nodes_are_cut_off_from_the_controller` failed with no mutant.

**How it showed.** Nine nodes of twelve were cut off in pairs, and a client reached all twelve. Its `stream create` had no answer within 5 s. Nothing was lost or wrong.

**Cause.** A client leaves its first three such nodes quickly. After that it gives one the usual second, since every node says that it is cut off while the metadata group is down,
and [quick moves by all clients once overloaded the nodes](clients-moved-faster-than-nodes-could-greet-them.md). It picks the next at random, so it can be unlucky five times.

**Open.** It is a wait under many faults at once, and no fix has been tried. One would be for a node that is cut off to name the voters first.

**Test.** `known_issue_a_client_can_take_over_five_seconds_to_find_a_node_that_is_not_cut_off`, with 30 nodes. The mutant of that scenario plays its usual three seeds.
