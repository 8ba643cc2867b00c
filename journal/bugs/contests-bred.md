# Contests bred, until KafkaJS was refused for ever and doubled thousands of records

**Found by** a tester, with overlapping sends to several slots. One kill, or one record that was too large, began it. bfbccf96 has it too, with more sends failed and fewer doubled.

**Cause.** A contest refuses one batch, but KafkaJS takes back the numbers of all the request's slots, whose batches were stored. Each of those was contested in turn, and its retry twice more for its times.
A row soon had over 64 displaced batches, and forgot the oldest.

**Fix.** [A connection](../../crates/kafka/src/clients/kafkajs/contests.rs) asks nothing that it knows. After a request that it has answered with an error, each slot's next batch may take those numbers.
And once a contest has shown who sets a producer's times in a topic, that holds for its other batches, until one shows the opposite.

**Test.** `test_one_failed_send_to_several_slots_has_no_later_one_refused`. The tester's load now has none of 10,000 sends failed or doubled, after a kill or a large record.

**Cost.** A producer that gives its own times to only some of a topic's records can have one of the other kind misjudged, if it is just like a batch that had no answer.
A row still forgets its oldest displaced batch beyond 64.

**What is left.** With equal values, 12 batches of 1,667 sends took the offset of an equal one that was waiting to be retried, where 1,350 had. They are the same bytes as that retry, so it is a known issue.
