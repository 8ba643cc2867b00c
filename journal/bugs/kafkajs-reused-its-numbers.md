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

**A second reader** wrote what is left as two tests in `test_known_issues.py`, which were expected to fail until the change below. No slot can fix either. Each has a twin with the same requests in the same order,
and the opposite right answer: a retry that KafkaJS gave a new time, and a record that was acknowledged and then sent again on purpose. A retry that comes over two minutes after its batch was displaced is doubled too:
`known_issue_a_displaced_batch_that_is_retried_much_later_is_stored_again`.

## A refusal tells the twins apart

That argument held only for a node that must answer the first request. One that refuses it, with an error that KafkaJS retries, sees [what comes next](../../crates/kafka/src/clients/kafkajs/contests.rs).

| a batch that | is one of | and after a refusal |
|---|---|---|
| has a stored one's numbers, and other records | the next send; a request that was given up | only the first has a producer that goes on under those numbers, on that connection |
| has a stored one's records, and other times | a retry; new readings with their caller's times | the first has moved on with the clock, and the second comes back unchanged |

A row now has a checksum of each batch's times too. The tests are in `test_retries.py`, most with the real client behind a proxy that loses answers, and in `row/tests.rs`.

**What failed on the way.** Taking any other times for a retry lost a record when twelve tasks sent the same value. They must move as a clock does, and no batch like them may have come back unchanged.
Sarama sets new times after a lost connection but not after a refusal, so the rule would double its retries. It is left out by its ApiVersions, or by its batches' missing latest time. That was read in its source, and not run.
A Sarama that does neither, on a Produce version up to 7, can have such a retry doubled. A leader that also remembered whom it had refused would have let sends to several slots refuse each other for ever.

**Cost.** One more backoff, 300 ms at first and twice the last after a failover, for a retry of a stored batch. A row grows from 104 to 128 bytes. The format is new.

**What is left,** each with a twin that no node can tell from it:
- While a refused record waits for its retry, another task sends the same one with the time of its call. The node sees one record's times move with the clock, as in every ordinary retry. To wait for the first to come back would
  hold those for KafkaJS's longest backoff, 30 s. `test_a_kafkajs_record_is_stored_if_it_is_sent_while_one_just_like_it_waits_to_be_retried` is expected to fail.
- A record whose time KafkaJS sets is one with a failed record just like it. Its caller was told of one success, and the log has one such record, at that offset.
- The very request that follows a refusal is given up too, and overtaken on its way to the leader. It is then doubled, as before: `known_issue_a_request_that_is_given_up_after_a_contest_is_stored_again`.

**A second reader** went through the rules, and found no way to a refusal without a failed request before it: a batch with the next numbers is contested only if its row has a displaced one. A retry that is the same bytes
is never contested, which covers Java, librdkafka and franz-go. A KafkaJS whose `maxRetryTime` is under 100 ms is refused until its retries run out. This was read, and not run.

## A task that sent the same record too soon

The first case that is left needed no more than two tasks, 100 ms apart. But a send that has failed once comes back within 360 ms on KafkaJS's defaults, and a retry that is refused has failed twice, so it takes about 600.
A batch is now taken for a retry only 400 ms after the refusal. Before that it is refused too, and then both come back unchanged and are stored.
The test is `a_batch_is_not_taken_for_a_retry_before_one_like_it_has_had_time_to_come_back`. It costs a producer with a shorter `initialRetryTime` a retry or two more.

**What is left** is a refused record that takes longer to return: it had failed before, its `initialRetryTime` is longer, or its process stalled. The expected failure shows that.
**An error cannot replace the drop.** Its requests are those of `test_an_ordinary_retry_of_kafkajs_is_stored_once_though_it_has_a_new_time`, so both get the same answer. An error that is retried only repeats the question.
One that is not would fail every retry of a stored batch whose times KafkaJS sets, at every lost answer, and callers would send those again and double them. What is dropped has the key, value and headers of a stored record, and only another time.

**Since then** the guess about times has been [replaced by an error](kafkajs-was-acknowledged-on-a-guess.md), and the tests of it that are named here with it.

## When nothing shows which was acknowledged

The request after a contest could be given up too, and land behind the next. If the producer then changed its connection once more, the row guessed that the later of the two had been acknowledged, and stored its retry again.
Now both are disputed, so a batch like either fails once as probably stored. The expected failure has become `nor_is_it_if_nothing_shows_which_of_the_two_was_acknowledged`.
It costs that error where a connection is lost just after a contest, in place of an ack.
