# A slot took no writes while its partitions kept rolling

**Found by** the simulator: seed 2963, while the round's fixes were being made. A gateway's node was cut from the leader, and the topic's partitions rolled about every 0.7 s.

**Cause.** Each new partition was unavailable through that node for a moment. A slot's queue carried its pauses on from parent to child, and only a saved batch shortened them. They grew to half a second,
so the next probe found the partition sealed, and it began again. A native producer has a new queue for each partition.

**Fix.** [The pauses begin afresh](../../crates/client/src/machine/slots/queue/mod.rs) at each partition. With that switched on after the heal, the same seed passed.

**Test.** `long_pauses_at_a_parent_are_not_carried_on_to_its_child`. A scenario with such a cut and such rolls passed without the fix, so it was not kept.

**Cost.** A few more probes after a reshard.
