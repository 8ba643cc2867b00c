# Idempotent librdkafka called records delivered with no offset

**Found by** the audit, once: three records, after six seconds in which several nodes were away. They were stored once, and in order.

**Cause.** From reading, since the record has no errors. librdkafka takes a batch's ack for that of every earlier one which is waiting to be retried, and never learns their offsets.
Only a prompt kept later batches back, and for half a second. Any other error that is retried did not.

**Fix.** A connection acknowledges no batch of librdkafka's behind one that it has told to come again. That batch is told to come again too, once, and they then get their offsets in order.

**Test.** `test_librdkafka_is_given_no_ack_that_it_would_take_for_an_earlier_batchs_too`.

A tester of that fix found that a second round of failures got past it: `test_nor_is_it_when_the_earlier_batch_fails_a_second_time`.

**Cost.** One more try for such batches.

## What is left

The audit's `kafka-reset-connections` had one such ack among 82,656 on a3dea9c8, at a load average of 148. Its answer was lost in a reset, and a second later it was reported together with the next batch's. It was stored once, and in order.

It was not traced: 320,000 records through some 600 resets, with the client's log on, had none. Probably the slot had moved, and the client's thread for the new node sent the next batch before the old one's had put this one back.
A node then sees what it would if the answer had been read. Left to try: refuse each slot's first batch on every new connection once. That would be an error in plain use, to spare a rare record its missing offset.
`test_librdkafka_is_given_no_ack_that_it_would_take_for_one_that_was_lost_on_another_connection` is expected to fail.
