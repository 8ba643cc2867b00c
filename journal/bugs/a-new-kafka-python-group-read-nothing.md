# A new group of kafka-python 3 read nothing

**Found by** a tester. With no fault, 26 of 30 consumers that polled for 20 ms or less never got a record, nor an error. On Kafka all did.

**Cause.** A first generation begins at once here, and after 3 s there. That client asks for its topics' slots only after it has begun to join, so it assigned none, and joined again.
If such a join ends between two polls, it never looks at the answer.

**Fix.** A new member of that library waits a second at its node before it joins.

**Test.** `test_kafka_python_reads_though_it_polls_only_for_a_moment`. The tester's script found none stuck in 40.

**Cost.** That second. The client's own bug stays, as on Kafka, for a topic that is made after it has joined.
