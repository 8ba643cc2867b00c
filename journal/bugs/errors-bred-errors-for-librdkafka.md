# After an outage, librdkafka's new records went on failing

**Found by** a tester of a3dea9c8. An idempotent producer had records time out. Nine of its values in ten were equal, and its times were rounded to the day. Long afterwards 83% of its records failed as probably stored, and were not.
With times rounded to the minute that ended with the minute. With the client's own times, or values that differ, none failed.

**Cause.** Each such error has it raise its epoch for all slots. Each slot's next batch then begins an epoch with records that are just like the last, times included. They look old, so
[it may have ignored that one's answer](librdkafka-doubled-records-after-a-timeout.md), and they fail in their turn.

**Options.** The first test freezes all nodes for 5 s, with `message.timeout.ms=3000`, and counts failures 15 to 25 s later. The second has outages double different records, at `socket.max.fails=0`.

| option | failed later | doubled |
|---|---|---|
| As it was | 378 of 491 | |
| Believe every answer on the same connection | none | 3,817, in a reviewer's trial |
| Believe a slot's answers for a second after a refusal | not built | It opens the double just when a backlog is timing out |
| Exempt any producer that has stored equal records with equal times | not built | Two heartbeats in one millisecond would take the guard from all its other records |
| Keep the counts in the slot's row | not built | A row knows only each batch's last record, and more would change a stored format |
| **Exempt only the records that the connection has saved twice** | 0 of 491, in three runs | none, with true times or rounded ones |

**Fix.** [The gateway counts](../../crates/kafka/src/produce/idempotent/equal_records.rs) how many batches have saved each record, by slot. A new epoch's batch is believed if each of its records is either unseen or saved twice, and the slot owes the connection no answer.
So a retry that has one numbered record is still refused. The counts are bounded, and a slot whose last batches they have forgotten is suspected as before.
They begin only when two batches in a row have the same time and are over half a second old, so most producers pay one look at a batch's first record.

At 34 times the rate, 14,069 of 16,800 failed before and none after. With `socket.max.fails=0`, 355 of 462 and 14,385 of 16,720 became none, and no numbered record was doubled.

**Wrong first design.** It counted a batch's records when they were queued. But the batches behind a refused one come again in the next epoch, and their numbered records would then have looked like retries, and kept the errors going. They are counted at the answer.

**Tests.** `test_records_that_librdkafka_often_repeats_may_begin_an_epoch_but_its_retry_may_not`, and those beside the code.

## What is left

A record that its connection has saved only once is still taken for a retry, since that is just what one looks like. `test_an_epoch_that_follows_a_refusal_is_not_refused_for_a_batch_that_was_acknowledged` is expected to fail.
A slot takes a batch after 16 refusals, so by reading a new connection learns within a few dozen. And with `socket.max.fails=0`, a true retry whose stored records are all such repeated ones is now stored again.
