# A node that was starting or stopping doubled Kinesis's records

**Found by** a review of bfbccf96, with boto3 and the KPL.

**Starting.** A node that took over 3 s to open its folder, or had an empty disk, stored an SDK's retry again. It did not know the cluster's version yet, took the lowest, and so sent no receipts.
Now a request waits up to 10 s for the node to join, and is otherwise answered `ServiceUnavailable`. Nothing stands in for the version.
`test_a_retry_that_reaches_a_node_before_it_has_joined_is_stored_once` shows it.

**Stopping.** A node that got SIGTERM waited only for Kafka's writes. It exited with puts that it had stored and not answered, and the KPL sent those again as new calls.
Now each put keeps the node running until its answer has been sent, and later ones are refused as not stored.
`test_a_node_that_is_told_to_stop_answers_the_records_that_it_stores` shows it, in about half of its runs without the fix.

**Cost.** A stop waits for puts, within its old limit of 3 s, and then 50 ms more. A put that is still waiting for its shard at that limit gets no answer.
