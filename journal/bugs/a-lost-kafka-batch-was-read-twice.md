# A Kafka batch that a restore had lost was read twice

**Found by** the audit, in `life-after-two-restores`. An idempotent librdkafka's batch was committed and read, and its answer was lost with the cluster. The restore lacked its partition. The producer sent it again,
and it was stored at a new offset. The log has it once, but readers that ran on had it twice.

**Cause.** A native producer says that a record may be stored already, and after a loss is answered `unknown`. A Kafka batch does not say whether it has been sent before.

**No fix is exact.** In one history a batch is stored and read, and its answer is lost. In another it never reaches a node. The loss leaves the same cluster in both, and the producer sends it the same bytes.
To store it doubles it in the first, and to acknowledge it without that loses it in the second. Only an error is true of both, so some batches that nobody has read must fail too.

**Fix.** The map notes when writes went on after a loss. A slot [fails a batch](../../crates/replica/src/slots/after_loss.rs) with `UNKNOWN_SERVER_ERROR` if its producer's id and all its records' times are older than that,
and the producer has had none stored there since. Only five can have been in flight, so the sixth is taken. The count alone would fail five batches of every producer, however much later it came. The times alone would fail all of a backlog.

**Tests.** `a_batch_that_may_have_been_read_and_then_lost_is_not_stored_again` and `a_batch_or_a_producer_from_after_a_loss_is_not_doubted`.

**Cost.** One more field of the map, from cluster version 3, and records that fail though they would have been saved. Real clients wrote 100 records a second to four slots, lost their last answers, and waited 10 s for a restore:

| producer | before: read twice | before: failed | now: read twice | now: failed |
|---|---|---|---|---|
| librdkafka, still writing | 15 | 0 | 0 | 16 |
| Java, still writing | 2 | 10 | 0 | 15 |
| librdkafka, which stopped just before the restore | 15 | 0 | 0 | 488 of the 956 that it had open |
| Java, the same | 2 | 10 | 0 | 621 of 956 |

One that is still writing puts a new record in the batch that holds its backlog, which shows that batch to be new. One that has stopped may have all of it failed. So may five batches of one that gives its records old times.
Its caller is told, as a native producer's is, and a reader that had a record gets it again if the caller sends it again. franz-go takes a restored topic for another, before as now, and fails everything once it has asked about it.

**A second reader** found no way to a false ack or a silent gap: a failed batch is a hole at its gateway, so those behind it are refused too. But batches also fail after a forced seal that lost nothing, and however long after it, if their times are old.
And the count was each leader's own, so a slow producer of such records might never reach its sixth.

**The audit then met that,** in `giving-up-while-a-node-is-away`, seed 7020952, at 1da85728. A librdkafka that gave its records the time 1 had all those of one slot fail for 27 s, while the topic was resharded more than once a second.

**Second fix.** A leader puts the checksums of each different batch that it refuses in the log. They are kept in the slot, which snapshots and children have already. A row would not do: the producer may have none,
and to make one would change how its numbers are judged. A note that is lost only has one more batch fail, so the refusal does not wait for it. Two things are not carried on, since either could let a lost batch through:

- An heir drops the notes. What was refused after one loss says nothing of what was in flight at the next.
- Repeats are not added up over leaders. A change of leader is just when a refusal is lost, and its batch comes again.

The tests are `a_producer_of_old_records_gets_past_a_loss_while_its_partition_rolls`, `a_producer_of_old_records_gets_past_a_loss_through_a_split_a_merge_and_a_new_leader`, and those in `doubts.rs`.
It costs one more field in version 3's slots, and up to five small entries for each such producer and slot. A topic's slots share room for 16,384 producers, at least four each. Beyond that a slot
forgets the lowest id, which is then counted by each leader as before.
The first try gave the notes a list of their own, which made every entry of a topic a byte longer. That moved the simulator's timing, and
`known_issue_a_batch_without_an_id_times_out_in_a_slow_failover` no longer showed its issue. They now go among an entry's other changes to slots.

**A second reader of that fix** went through a second loss, snapshots, children's pieces, seals and the older formats, and found no fault. The test that replaced the known issue's is stricter: it demands five refusals and then an ack,
where any other answer would have done. Its mutant is caught. Two things are known only from reading:

- A retry whose times are set afresh counts as a different batch, now over leaders too. So KafkaJS, with a clock that is still behind the loss, gets a lost batch through once five refusals in a row have gone astray. With a true clock it does at once.
- A caller that cycles through more producers than a leader remembers gets a small entry for each batch. The slot's notes stay bounded.

**Third fix.** Two kinds of retry had times later than the loss, and were taken. And batches that are all alike were counted by each leader afresh.

- A time that is over a second in the future is not from a true clock, so it no longer shows that a batch is new.
- Nor does any time from a client that may be KafkaJS. Its tries of one batch count once, whatever their times.
- The slot notes in how many epochs it has refused a producer. After 16 it takes a batch that is like the others, under any leader, but only on the gateway's word that the producer has heard its refusals. So no lost refusal counts.

The tests are `a_batch_that_was_read_and_then_lost_is_not_stored_again_though_its_clock_is_ahead`, `…_though_its_times_are_set_afresh` and `a_producer_of_old_records_that_are_all_alike_gets_past_a_loss_while_its_partition_rolls`.
The first and the last were expected to fail before. `a_batch_or_a_producer_from_after_a_loss_is_not_doubted` had used a time far in the future to mean "after the loss", which is the fault. It now uses the present.

It costs each KafkaJS producer from before a loss five failed sends in each slot that it writes to, however much later, and the same for a producer whose times are in the future. Version 3's notes gain an epoch and a count.

**What is left.** A retry whose times lie between the loss and the present is the same bytes as a new batch. A clock that is ahead by about the outage makes those, and so does Sarama, which nothing tells from other clients.
To fail them would fail five batches of every producer, and often its whole backlog. `known_issue_a_batch_that_was_read_and_then_lost_is_not_stored_again_whatever_its_times` is expected to fail.
KafkaJS retries concurrent sends in any order, so no count short of all of them is sure to include the lost one. And a batch that is like the lost one must fail while it may be that one, so some such failures have no fix.

**A second reader of the third fix** found its changed tests as strict as before. The all-alike one now demands exactly 16 refusals, over four rolls. A time in the future no longer means "after the loss", so the test that used one had to change.
By reading, and not run: a KafkaJS batch that was contested just before the loss comes again marked as Sarama's are, and so is taken as those are.
And once a topic has had a loss, a later salvage that loses nothing costs the KafkaJS producers from between the two their five failed sends as well.

**Fourth fix,** for the contested batch. Its gateway now says that a contest has shown its times to be set at each try, and the slot doubts it as it does KafkaJS's others. That takes the unused value of two bits that a batch already had.
`a_batch_that_was_contested_and_read_and_then_lost_is_not_stored_again` fails if the slot takes that mark as it did the old one, and a test in `contests.rs` demands it of the gateway. No real KafkaJS was run through a contest and a loss.

**Fifth fix,** for [the salvage that lost nothing](a-salvage-that-lost-nothing-failed-kafkajs.md).

## Batches that are all alike have no fix

Take a producer whose batches are all the same bytes but for their numbers. In one history its five batches in flight were stored and read, and then lost. In the other they never reached a node.
The loss leaves the same cluster in both, and the producer sends the same requests. To store one doubles it for a reader in the first, and to acknowledge it without that loses it in the second. So five must fail, though in the second all are new.
After each failure the producer raises its epoch and numbers the rest from zero, so nothing in a later try says which of its batches it is. Only a count of the refusals that it has heard can end the doubt.

The other eleven are slack, and were kept: one refusal too many is an error that its caller sees, and one too few is a double that nobody does. With KafkaJS no node can tell that a refusal was heard, so no count is exact.
`known_issue_a_new_batch_that_is_just_like_a_lost_one_is_stored` is expected to fail.

## Sarama can be told from other clients

A second reader found that wrong above. It names itself in ApiVersions, or else leaves out a batch's latest time, and contests already relied on that.

**Fix.** Its gateway marks its batches as it does those that a contest has shown to get new times, so a slot doubts them whatever their times. Nothing else treats that mark differently, and no format has changed.

**Test.** `test_a_lost_batch_is_not_stored_again_though_sarama_gives_it_a_new_time` fails without it, in both forms. Sarama 1.62 itself was run across a forced seal, one record at a time: it had five fail and then went on, where it had had none.
No answer was lost in that run. With ApiVersions off and an old `Version` it passes for KafkaJS, and was doubted already.

**Cost.** As for KafkaJS: a Sarama from before a loss has five batches fail in each slot that it writes to, however much later. So does any client but librdkafka and Java that leaves out the latest time.

**What is left.** A recent Sarama with ApiVersions off and a `Version` later than KafkaJS's shows neither sign, and [a fix for that was undone](#sarama-with-apiversions-off). And Sarama may cut a retry into over five batches. Both are from reading.
A clock that is ahead by about the outage could be met in the same way, by failing five batches of every producer. That was [tried, and not kept](#an-attempt-at-the-clock-that-is-ahead): librdkafka and Java would lose much of their backlog at every loss, to spare a reader a repeat in a rare one.

### A second reading

It could not be broken. The mark matters only where the map has a loss, and to a row it is the same as the default. Java and librdkafka, and so Connect and kcat, are known by their names first. Only the library's name is searched, and not the `client.id`.
Idempotent Java, franz-go, librdkafka and Sarama 1.62 then wrote one record at a time across a forced seal that lost their partition. None had a failure before it, and the first three had none after.
Sarama had five, or 16 if all its records were alike, and then went on. kcat and Connect were not run through the seal.

The changed assertion in `a_client_is_known_by_its_library_and_not_by_its_id` is as strict. It still demands that a `client.id` with `confluent-kafka` in it makes no librdkafka, and a new line demands the same of `sarama`.
That line's `kgo` has since become franz-go, and another has taken its place for a library that is not known.

### Sarama with ApiVersions off

That run showed the rest: such a Sarama had nothing doubted. So a connection that had not asked for ApiVersions was taken for it. The real one then had five fail, and the other three clients none.

**A second reader undid that.** franz-go before 1.21 asks only on its first connection to a broker, which need not be the one where it writes, and never is after a reconnection.
Twelve producers of version 1.19.5, on their defaults, each sent 800 new records seconds after a forced seal, 100 at a time. Eight had 400 or 500 of them fail for good, among them all six whose node had been restarted. Before the change none had any.
That is worse than one repeat for a reader, from a Sarama that is not on its defaults. Their `client.id`s might tell the two apart, but those are the application's to set, and that was not tried.

`test_a_new_batch_is_stored_though_an_old_franz_go_asks_for_no_api_versions` fails with the change, and `test_a_lost_batch_is_not_stored_again_by_a_sarama_with_api_versions_off` is expected to fail without it.
The two forms of `test_a_lost_batch_is_not_stored_again_though_sarama_gives_it_a_new_time`, which had been changed with it, are as they were.

### An attempt at the clock that is ahead

The look at a batch's times was taken out, so that every producer from before a loss was doubted. In the same run Java, franz-go and librdkafka then each had five sends fail for good, all made seconds after the seal, where they had had none.
That would close the case, as it does for Sarama. But it would fail five batches of every producer in every slot, however much later it wrote there, and the table above shows what a batch can hold. A caller that does not send them again has lost them.
The bug needs a clock that is wrong by just the outage, leaves the log right, and gives a reader one repeat. So the change was withdrawn. Nothing narrower can be exact: that retry and a new batch from a true clock are the same bytes at the same moment.

`known_issue_a_lost_batch_with_new_times_is_not_stored_again_behind_five_others` shows what is left of KafkaJS and Sarama.

## A clock that has been ahead

A row has the times of its last five batches, and when each was stored. If any was over a second in the future, the producer's times are no longer believed after a loss. So a clock that is steadily ahead is doubted whatever the outage, and a true one pays nothing.
`a_producers_clock_that_has_been_ahead_is_not_believed_after_a_loss` fails without it. That leaves a clock that was set ahead since, and a producer whose row was lost too, as all are where no replica survives.

## Two attempts that stop clients for good

Both were built, and run with real clients across a forced seal of a partition that they wrote to. Each breaks the promise that producers carry on.

| the attempt | without it | with it |
|---|---|---|
| Believe no times, so that every producer from before the loss has five batches fail | A Kafka Streams application, idle until 20 s after the seal, copied all its eight new records | It died at the first, in state `ERROR`, and copied none |
| Fail all that KafkaJS and Sarama send under an id from before the loss | Five sends fail | All 200 of KafkaJS's failed. It never asks for another id |

Nothing between those and the present rules is exact. The retry and a new batch are the same bytes at the same moment, and KafkaJS may retry behind any number of other sends.
