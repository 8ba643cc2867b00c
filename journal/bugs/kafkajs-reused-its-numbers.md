# KafkaJS had records acknowledged and dropped

**Found by** a review: eight tasks shared one idempotent producer while its node was stopped.

**Cause.** After a failed request KafkaJS gives its numbers to the next send. A slot judged repeats by numbers alone, so it acknowledged the new record with the old
one's offset. The old one came again under later numbers, and was stored twice.

**Fix.** From cluster version 3, a row has [a checksum of each batch](../../crates/replica/src/slots/checks.rs), and a repeat must match it. Other records under the latest
batch's numbers are stored. The batch that they displace is remembered for two minutes, and when it comes again it only takes the new numbers.
Times are left out of the checksum, since KafkaJS sets them at each try.

**Tests.** `a_batch_that_takes_the_numbers_of_a_stored_one_is_stored_too_and_neither_twice`, with a simulated KafkaJS; the unit tests of `row`; and
`test_kafkajs_is_not_told_that_a_record_is_saved_because_another_had_its_number`.

**Cost.** A row grows from 64 to 104 bytes, and a leader checksums every record. The format is new.

**What is left.** If a request that KafkaJS gave up arrives *after* the batch that took its numbers, and has as many records, it is stored twice. The next batch is then
the same bytes as a deliberate repeat, and to drop that would be worse. For the same reason, a record that is the same as a displaced one, and comes within the two minutes,
is taken for its retry, even if its time differs.

**A second reader** wrote what is left as two tests in `test_known_issues.py`, which are expected to fail. No slot can fix either. Each has a twin with the same requests in the same order,
and the opposite right answer: a retry that KafkaJS gave a new time, and a record that was acknowledged and then sent again on purpose. A retry that comes over two minutes after its batch was displaced is doubled too.
