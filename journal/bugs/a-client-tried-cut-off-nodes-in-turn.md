# A client tried nodes that were cut off, one after another

**Found by** a whole run of the mutants, which plays each scenario on 30 seeds. Seed 14 of `most_entry_nodes_are_cut_off_from_the_controller` failed with no mutant.

**How it showed.** Nine nodes of twelve were cut off in pairs, and a client reached all twelve. Its `stream create` had no answer within 5 s. Nothing was lost or wrong.

**Cause.** A client leaves its first three such nodes quickly. After that it gives one the usual second, since every node says that it is cut off while the metadata group is down,
and [quick moves by all clients once overloaded the nodes](clients-moved-faster-than-nodes-could-greet-them.md). It picks the next at random, so it can be unlucky five times.

**Fix.** A node that has lost most voters refers a call for the controller to one of those, as it already did for partitions and groups. The client tries that node next, and moves no sooner than before.
To name the voters first to every client was not built, since all the clients of a lost zone would gather on those few.

**Test.** `a_client_is_referred_to_a_voter_when_nearly_every_node_is_cut_off`, with 30 nodes on 30 seeds.
