# KafkaJS lost a record that was just like an earlier one

**Found by** an outside tester, and reproduced on bfbccf96 in eight runs of eight. Apache Kafka 4.4.0 loses one too, in three of three.

**Cause.** It is that of [the double](kafkajs-doubled-a-record-at-a-kill.md). An acknowledged batch was taken for unanswered, and the next equal record for its retry. One broker id ends it.

**Other guesses of the same rule,** which were known issues, are gone from [the rules](../../crates/replica/src/slots/row/rules.rs):

| | it was | it is |
|---|---|---|
| a record like one whose send failed for good | acknowledged, and not stored | stored, since its connection has told it of that failure |
| one like a displaced batch, with times over 7 s later, when KafkaJS may have given that up | acknowledged at the old offset, or after two minutes stored again | failed once, as probably stored |
| one like either of two batches, of which one was acknowledged | acknowledged | failed in the same way |
| the retry of a request that was given up after a contest, and landed late | stored again | known, since its producer goes on through the other batch's connection |

A displaced batch now lasts as long as its row, so no clock dates it. The tests are in `row/tests.rs`.

**Cost.** After an outage of over 7 s, one send of a producer that tasks share can fail though it is stored.

**What is left** is in the README. A record that has an unheard one's very time may be given its offset, and that one's retry is then stored in its place, so none is lost.
