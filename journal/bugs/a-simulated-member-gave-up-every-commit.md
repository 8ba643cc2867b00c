# A simulated Kafka member gave up every commit at a late coordinator

**Found by** the simulator's random search, with seed 12200325 of 319aca7b. It was the simulated client's error.

**How it showed.** A Kafka group's members stayed in different generations for 30 s.

**Cause.** All that the coordinator's node sent was 557 ms late, and only one peer heard it. One peer's word has no node called slow, so it kept its lead, and answered each call in 1.15 s.
The simulated member gives a commit up after 600 ms, and sends no heartbeat until one has succeeded. So it never heard of the rebalance. Nothing promises 600 ms.

**Fix.** After a timeout the member allows for a late sender, as it did for a slow disk. Its longest timeout is still 2.4 s, and the group's deadline is unchanged.

**Cost.** None to the product, whose groups are that slow for as long as such a fault lasts.

**Test.** `a_kafka_group_rebalances_at_a_coordinator_whose_frames_are_late`.
