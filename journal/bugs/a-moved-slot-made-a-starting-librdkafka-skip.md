# A moved slot made a starting librdkafka skip

**Found by** an independent record of clients' requests. Release 0.3 has it too.

**How it showed.** New groups with default settings started while clients could not reach one node. They read for some seconds, and when the cut ended 12 of 30 skipped about 30 records of a slot, with no error.

**Cause.** A `ListOffsets` waited in the client for the broker that it could not dial. Another node [took the slots over](librdkafka-paused-before-it-dialled.md), and still listed that broker.
So the question was asked after the cut, and its late answer made the client [look up the end again](a-second-assignment-moves-librdkafka.md).

**Fix.** The answer that takes over a librdkafka consumer's slots [lists their other leaders under new ids](../../crates/kafka/src/brokers/renaming.rs). The client drops what waits for the old ids, before it has read anything. None of 360 groups then skipped, against 35 of 90 without it.
To leave them out works too, and is done for a version that might keep its handle for the address. But the client may then know only one node.

**Tests.** `test_librdkafka_is_made_to_drop_the_leaders_that_it_leaves_but_not_its_coordinator` and `test_a_consumer_that_is_led_to_one_node_is_shown_only_that_and_its_coordinator` check the answer, and not the client.

**Cost.** Such a consumer dials its other nodes again, about every 4 s while it is stuck. In a cut that refuses its dials, a slot's longest wait rose from 3 s to 5 s.
One of those 360 groups was assigned its slots and read nothing, even after the cut. It had no debug log, and 240 that had one all read.

An independent test with random cuts then had 2 of 440 groups skip, against 44 of 428. Those lost their coordinator just after they had joined.

**Limits.** The consumer's coordinator stays listed, since a lag monitor looks stuck too, and would lose its coordinator every second. So a consumer can still skip if that is the node which it cannot reach. So can a librdkafka before 2.10, which drops no broker.
