# Many topics could not be made in one request

**Found by** a tester. CreateTopics took 0.1 to 0.4 s for each topic, so a request for 200 timed out after a minute, with some of them made.

**Cause.** It made them one after another, and asked for the cluster's status before each, only to count its nodes. That answer is slow while partitions are opening.

**Fix.** The nodes are counted once, and sixteen topics are made at a time. 200 now take under a second.

**Test.** `test_hundreds_of_topics_are_made_in_one_request`.

**Cost.** If a request names one topic twice, either may be the one that is made.
