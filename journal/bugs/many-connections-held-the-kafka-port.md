# Many connections held the Kafka port

**Found by** a tester of [the fix for one costly batch](a-gzip-batch-froze-the-kafka-port.md). 400 connections of one credential sent them, and another's write waited 8.9 s.

**Cause.** The port's threads take their tasks in turn, so time was shared by connection.

**Fix.** [It is shared by credential](../../crates/kafka/src/share.rs). Only eight of one's tasks wait for a thread at a time. That goes by the time that each takes, so it holds for every request. The write now waits 0.8 s.

**Test.** `a_credentials_many_tasks_take_few_turns_for_each_of_anothers`.

**Cost.** In a secured cluster, a semaphore and two readings of the clock each time that a connection is woken. Without security nothing changes, since all callers are one.

**Every other request** was tried for costs that its size does not show. 60 connections of a credential that may only consume sent 30 kinds to a node of 128 MiB, and read no answer: up to 250,000 empty or repeated items, thousands of small requests at once, and 4,096 slots.
Another credential's write waited 0.33 s at most, and the node reached 104 MiB. Readers' own tasks, which take in records from other nodes, take no turns. Their room bounds them.
