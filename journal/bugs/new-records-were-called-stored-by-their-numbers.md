# New records were called stored by their numbers alone

**Found by** an outside tester, and reproduced on bfbccf96 in eight runs of eight. Apache Kafka 4.4.0 is right if over five batches came before the purge, and otherwise loses as many as did.
A review found the same with Sarama 1.45 after one kill, and with equal values among the last five.

**How it showed.** franz-go begins its numbers again after `PurgeTopicsFromClient`. 95 of its next 100 records were acknowledged and never stored.

**Cause.** Two rules that were each made for one client held for all. A batch from before the last five got `DUPLICATE_SEQUENCE_NUMBER`, for Java. And a repeat's times were not compared, for KafkaJS.

**Fix.** [the rules](../../crates/replica/src/slots/row/rules.rs) compare times unless a client is known to set new ones, and older numbers are out of order. Each exception names [its library](../../crates/protocol/src/wire/slots/mod.rs).
franz-go then raises its epoch, and loses nothing. Sarama fails the records that it has sent without numbers.

**Tests.** `new_records_under_old_numbers_are_not_called_stored` and `test_new_records_under_old_numbers_are_never_called_saved`.

**Cost.** franz-go waits up to 5 s after a purge. Below cluster version 3 a row has only numbers, so the last five batches are still judged by those.
