# A second assignment moves librdkafka

**Found by** an independent record of clients' requests. Release 0.3.0 shows it as often.

**How it showed.** confluent-kafka 2.16.2 was assigned a slot at its end, and again within 0.7 s, while answers were slow. It got offsets 18 to 20, and then 24. So did 7 of 18 consumers, and none that was assigned once.

**Cause,** from its debug log. The first `ListOffsets` is answered late, and that starts a timer. The client fetches by the second answer, and when the timer fires it moves to the new end. Every answer was right, so a node cannot prevent it. Apache Kafka was not tried.

It did not show in nine runs of a group that rebalanced early. [A slot's move to another node](a-moved-slot-made-a-starting-librdkafka-skip.md) can set it off too.
