# A node that was being cut off listed only itself

**Found by** an independent test of clients. Release 0.3 has it too. It is open.

**How it showed.** One of three nodes was cut off from its peers. In four runs of six, 5 to 13 of 54 librdkafka consumers that commit synchronously then dialled only that node, some for over 80 s. None that commits automatically did.

**Cause.** A node [calls each peer unusable](../../crates/node/src/brokers.rs) as soon as it finds it down, and closes its Kafka port about half a second later. Meanwhile its Metadata lists only itself, and librdkafka drops the other brokers.
It should then bootstrap again. Apparently it does not while its program waits in `commit()`.

**Options,** neither of which was built:

- A node that reaches no peer lists them all. But the last node that really runs must still free its clients from frozen ones, and shows monitors the others' ids at its own address.
- It holds its answer until it knows whether it is cut off. That needs the age of the loss, or the last node would hold every answer.

**Test.** None yet. The race is lost in only some runs.
