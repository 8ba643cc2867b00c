# Our own timeouts and refusals doubled and reordered records without a producer id

**How it showed.** With no node failing, or none that the producer used. [Overtime](a-batch-without-an-id-timed-out-at-a-busy-leader.md) had only put it off, to 28 s at a busy leader and 8 s with none.
With a partition frozen for 20 s, librdkafka's 56th record came behind nearly two hundred later ones, and five were doubled.

**Cause.** To answer with a timeout, we gave the batch up. If it was stored, the retry doubled it, and if not, later batches went ahead. A refusal for want of room let them ahead too.

**Fix.** The answer and the batch now part ways. The batch [stays in its queue](../../crates/kafka/src/produce/plain/keeping/mod.rs) while its connection goes on writing to that slot. One connection's records first arrive in the right order,
so that order is kept. The node [remembers a checksum of each record](../../crates/kafka/src/produce/plain/retries.rs) that it has failed, time included. When one comes again it is not queued, and gets the first one's answer.
That goes by records, since librdkafka cuts its retries into other batches. Behind a refused batch all are refused, until the refused records are back in their order.

No record can be dropped by mistake. Each remembered one stands for one that comes, and it is queued or stored. If a new record is just like it, down to the millisecond, the retry is stored in the new one's place.

**Rejected.** No timeout at all: answers go in order, so one stuck partition would hold all of the connection's other slots, until the client hung up and sent everything again.
Hanging up ourselves doubles what is under way for those slots.

**Tests.** `test_a_partition_that_is_stuck_doubles_and_reorders_nothing`, with the real client, in both forms failed before. `timeouts_and_refusals_double_and_reorder_nothing` plays random steps against a model of librdkafka.
`a_batch_without_an_id_that_is_kept_outwaits_a_slow_failover` is the scenario that was expected to fail, and has a mutant. The flood of 60 s now had none doubled and none out of order.
Java without idempotence was run by hand through the same freeze, with small records and large. It had five doubled each time before, and none after.

**Cost.** A checksum of each such record. About 80 bytes for each that has failed, out of half the room for arriving requests. A retry whose records are stored apart is acknowledged without an offset.
A batch that has timed out can be stored much later, if its producer goes on writing. A producer that makes no retries has its slot's batches refused for 4 s after one is.

**What is left.**
- Clients that do not name themselves as one of those two. KafkaJS and Sarama set new times, so to keep their batches would store every try: `test_any_producer_without_an_id_keeps_its_order_through_a_timeout` is expected to fail.
- A retry on another connection, more records than fit in that room, or a pause of over 4 s before the retry of a refused batch.
- A light producer still waits with the heavy ones, 21 s in the short flood. That is now only a wait. A second writer would part those with an id from those without, and not the light from the heavy, so it was not added.

## A second reader

No way was found to have a record acknowledged and dropped: each one that is recognised stands for one whose producer was told that it failed. Java, zstd with `acks=1`, and 174,000 records through a kill were all right. Five things were not.

- **The fix doubled what a producer had given up.** With `retries=0`, an application that sends a failed record afresh, and a partition down for 27 s, 1,675 records were doubled, up to four copies. Before the fix none was.
  A client sends its retries ahead of new records. So if new ones come 4 s after it was told, and the retry has not, its batch is now released. A connection that has never made a retry has all released, and none kept after.
  That run then had none. With `retries=1` it fell from 396 to 200, where there were none before the fix. `test_a_record_that_was_given_up_is_not_stored_long_after`.
- **A refusal's 4 s began before its client could know of it,** while the answer waited for another slot of the request. Later records then took its turn. `test_a_refusal_keeps_its_turn_while_its_answer_waits_for_another_slot`.
- **They also ran on while the connection was not read,** in a wait for room or behind 1,024 requests. [The clock](../../crates/kafka/src/produce/plain/hearing.rs) now stands still. Found by reading, and it has a unit test.
- **Java was given an offset of -4611686018427387904** for records that are stored apart. It takes only -1 for none. `test_java_is_given_no_made_up_offset`.
- **A `client.id` with `rdkafka` in it made any client librdkafka,** whose every try would then be kept. Found by reading: `a_client_is_known_by_its_library_and_not_by_its_id`.

Two more were mended from reading. A connection that fell silent never gave back its memory for retries. And batches that were forgotten for want of memory were kept again if another came at once.
Their tests came later: `a_connection_that_has_fallen_silent_gives_its_memory_back` and `a_batch_that_is_forgotten_for_want_of_memory_is_not_kept_with_the_next`.

**What the fix still costs.** A kept batch is stored when its partition returns, though its retry may come where we cannot know it: 22 doubled when a slot moved at that moment, where before they were reordered, and the 200 above.
`test_a_batch_that_timed_out_is_not_stored_beside_a_retry_that_the_node_cannot_know` is expected to fail. One that has never been sent is [now held until its retry comes](a-moved-slot-doubled-a-batch-that-had-timed-out.md), if its producer has nothing else in flight for that slot.
Another client's batch that was sent with a kept one stays as long, too. The fix stays, since without it a producer on its defaults is wrong at every long outage.

## A reading of those mends

- **One retry that went elsewhere ended a connection's protection for good.** A slot moves while a batch times out, and comes back within a minute. That looks like a producer that gives up, and as nothing was kept for it afterwards, it could hardly be seen to retry.
  Its later refusals were then overtaken. That is now believed only until the node has forgotten the trouble, after a minute. So a producer without retries is in each outage as it was in its first.
  Test: `a_producer_that_once_seemed_to_give_up_is_kept_in_order_in_later_trouble`.
- **The clock did not stand still while a request waited for room to be read,** so a later batch overtook a refused one after 4 s. Test: `a_refusal_keeps_its_turn_while_the_next_request_waits_for_room`.

Both are unit tests, and failed before. Neither case was run with a real client. The clock still runs while a request arrives over a slow link. If it stopped, a producer without retries that fills its link could be refused for ever.

**The reset test is as strict,** by reading. It now waits until the client has noticed, which leaves out only a write whose answer the reset loses. That one is doubled in Kafka too, and is a known issue. What it demands is unchanged.

## Which of the rest can be fixed

- **A pause of over 4 s: no.** Until its retry comes, such a client looks like one that makes none. To hold the turn for ever shuts that one out for good, and any limit is too short for some pause.
  `known_issue_a_refused_batch_loses_its_turn_if_its_client_is_slow_to_retry`.
- **More than the node can remember: no.** A retry is known only by what is remembered of its records, and any number of producers may have records in doubt. To stop answering instead makes the client hang up and send them all again.
  `known_issue_a_record_that_there_is_no_room_to_remember_is_not_known_when_it_comes_again`.
- **Other clients: in part.** See below.

**A second reader** found no fault in those two. A large request waits for room in only the one place that now stops the clock. The clock runs again afterwards, so a producer without retries is not shut out:
`a_producer_without_retries_is_not_refused_for_good_after_a_wait_for_room`. A connection whose trouble is forgotten is in the state of a new one. No real client was run.

## Other clients

**franz-go is now known by its name.** It gives a record its time once. `test_a_partition_that_is_stuck_doubles_and_reorders_nothing_of_franz_go` runs version 1.22 without idempotence while its partition's only node is frozen for 20 s. It failed in six runs of six before, and in none of ten after.
`test_franz_go_keeps_its_order_through_a_timeout` sends the same by hand, and failed too.
Two earlier forms of the real test were wrong. One asked who leads under another `client.id`, and so often froze the client's own node. The other froze both peers of that node, which then hung up.
It failed with the fix in three runs of nine, by the known issue of a lost answer, as the client's log showed. The test demands the same as they did.
It costs franz-go what it costs the other two. Versions before 1.21 ask for ApiVersions only on their first connection to a broker, so they are often not known where they write.

**A second reader** found by reading no record that is wrongly taken for a retry: franz-go sets a time once, and each record that timed out stands for only one that comes.
The replaced test was wrong, and the new one is as strict. With the client's own node alone, the old form failed in six runs of six, and a like run's log showed the node hanging up after 1.2 s.
The new one has the same records, pause and demands. It passed in 39 runs of 39, and failed in two of two without the fix.

**With `MaxProduceRequestsInflightPerBroker` above 1, franz-go still doubles records.** It ignores the ack of a batch that was in flight behind one that timed out, and sends both again.
Version 1.22 left `1 2 2` in the log in two runs of two, and `1 2 1 2` before the fix. With its default of 1 it left `1 2`. To answer the later batch with a timeout too might mend it, and was not tried, for want of time.
`test_franz_go_with_several_requests_in_flight_doubles_nothing_at_a_timeout` sends that by hand, and is expected to fail.

**A client that sets new times has no exact fix.** Let a batch time out and then be stored, and let the same key and value come again with a later time. In one history that is the retry. In another the client has run out of retries,
or will retry after it, and this is a new reading just like the old. The node gets the same bytes at the same moments. To store it doubles a record in the first, and to acknowledge it without that loses one in the second, if no retry follows.
A contest asks whether times are set at each try, and they are in both. To give the batch up at its timeout does not help once it is at a leader. Only never to answer would, and then the client hangs up and sends it again.
To guess by key and value would trade a double for a loss, and was not tried. Other libraries whose retries are unchanged could be added by name, and none has been run.
