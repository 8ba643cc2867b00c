# Idempotent librdkafka called records delivered with no offset

**Found by** the audit, once: three records, after six seconds in which several nodes were away. They were stored once, and in order.

**Cause.** From reading, since the record has no errors. librdkafka takes a batch's ack for that of every earlier one which is waiting to be retried, and never learns their offsets.
Only a prompt kept later batches back, and for half a second. Any other error that is retried did not.

**Fix.** A connection acknowledges no batch of librdkafka's behind one that it has told to come again. That batch is told to come again too, once, and they then get their offsets in order.

**Test.** `test_librdkafka_is_given_no_ack_that_it_would_take_for_an_earlier_batchs_too`.

A tester of that fix found that a second round of failures got past it: `test_nor_is_it_when_the_earlier_batch_fails_a_second_time`.

**Cost.** One more try for such batches.
