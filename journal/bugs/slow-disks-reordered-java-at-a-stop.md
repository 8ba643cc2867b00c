# On slow disks a planned stop reordered and doubled Java without an id

**Found by** a tester of 207af5da. With syncs of 0.1 to 0.25 s, about one stop in four of a rolling restart reordered a key, and a few doubled records.

**Cause.** Two fixed times were too short. A node that had come back held a first write for half a second, while the stand-in's last batch waited over a second for the handover.
And Java was told to pause for a second. It then sent more while earlier answers were still due, so that the stop's 3 s ended with requests unanswered.

**Fix.** The half second runs once every partition of the request's topics has answered. Java is told to pause for as long as a stop can take.

**Tests.** `test_a_node_that_has_come_back_counts_that_time_from_when_the_partition_answers`, and `test_a_node_that_stops_stores_what_java_sends_…`, which now demands the whole pause.
With syncs of 0.2 s the tester's script had 22 records doubled and two stops of 11 out of order before. Now it had none of either in 26 stops, nor in 17 with syncs of 0.1 s.

**Cost.** For eleven minutes after a restart, a connection's first such write waits up to 3 s if any partition of its topic is down.

## What is left

With syncs of 0.25 s, on busy cores, three stops of 12 still reordered a key, and none doubled any. The earlier batches waited 3 to 8 s for their partitions, and their slots moved meanwhile.
That is [the slot that moves](a-planned-stop-doubled-kafka-records.md), for which no hold is long enough. And a write that outlasts the stop's 3 s is in doubt, as after a kill.

A later tester had a librdkafka with a `client.software.name` of its own reordered at about half of all stops, with syncs of 0.1 s, and nine clients on busy cores had some records doubled at 0.15 s. Neither was traced, and a3dea9c8 has both.
