# After an outage, librdkafka's new records went on failing

**Found by** a tester of a3dea9c8. An idempotent producer had records time out. Nine of its values in ten were equal, and its times were rounded to the day. Long afterwards 83% of its records failed as probably stored, and were not.
With times rounded to the minute that ended with the minute. With the client's own times, or values that differ, none failed.

**Cause.** Each such error has it raise its epoch for all slots. Each slot's next batch then begins an epoch with records that are just like the last, times included. They look old, so
[it may have ignored that one's answer](librdkafka-doubled-records-after-a-timeout.md), and they fail in their turn.

**Not fixed.** A librdkafka with `socket.max.fails=0` sends the same for a retry, and to store that would double it with no error. Left to try: believe a slot's answers for a second after it has refused a batch so.
That would end the round of errors, but opens that double just when a backlog's records are timing out.

**Test.** `test_an_epoch_that_follows_a_refusal_is_not_refused_for_a_batch_that_was_acknowledged` is expected to fail.
