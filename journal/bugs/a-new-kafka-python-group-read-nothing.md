# A new group of kafka-python 3 read nothing

**Found by** a tester. With no fault, 26 of 30 consumers that polled for 20 ms or less never got a record, nor an error. On Kafka all did.

**Cause.** A first generation begins at once here, and after 3 s there. That client asks for its topics' slots only after it has begun to join, so it assigned none, and joined again.
If such a join ends between two polls, it never looks at the answer.

**Fix.** A new member of that library waits a second at its node before it joins.

**Test.** `test_kafka_python_reads_though_it_polls_only_for_a_moment`. The tester's script found none stuck in 40.

**Cost.** That second.

**Left.** The client's own bug stays for one whose polls are shorter than a join, and which works between them. A join must reach a majority's disks, and nothing tells a node when its client polls.
`test_kafka_python_reads_though_it_works_between_short_polls` is expected to fail. That was not compared with Kafka.
