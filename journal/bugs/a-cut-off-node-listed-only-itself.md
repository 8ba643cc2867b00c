# A node that was being cut off listed only itself

**Found by** an independent test of clients. Release 0.3 has it too.

**How it showed.** One of three nodes was cut off from its peers. In four runs of six, 5 to 13 of 54 librdkafka consumers that commit synchronously then dialled only that node, some for over 80 s. None that commits automatically did.

**Cause.** A node [calls each peer unusable](../../crates/node/src/brokers.rs) as soon as it finds it down, and closes its Kafka port about half a second later. Meanwhile its Metadata lists only itself, and librdkafka drops the other brokers.
It should then bootstrap again. Apparently it does not while its program waits in `commit()`.

**Fix.** A node that finds most voters and all the other brokers down lists them all, if there are several. It is about to close its port then, whether it is cut off or the last one running. They still lead nothing in its answer.

| option, not built | why not |
|---|---|
| Hold the answer until it knows whether it is cut off | That needs the age of the loss, and a node with sick links keeps its connections for longer |

The first form did not ask about the voters. An independent test found that the last node with `--kafka` in a sound cluster then listed frozen brokers for good, and held their producers.

**Tests.** `test_a_node_that_has_lost_all_the_others_still_lists_them_until_it_hangs_up` and `the_last_broker_lists_the_others_only_if_it_has_lost_most_voters_too`.

**Cost.** If the others are really frozen, a client that asks in that half second keeps its requests to them.
