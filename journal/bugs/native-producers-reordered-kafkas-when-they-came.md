# The first native producers of a topic reordered Kafka's that have no id

**How it showed.** By reading, and then by hand. It was a cost of [keeping a key in one slot](one-key-in-two-slots.md).

**Cause.** While Kafka's producers have a whole topic, their keys are left unclaimed. The first native write ends that, and a slot then refuses such a batch, which was queued already.
The producer's next batch had its keys claimed, or had none to claim, and was stored ahead of the retry.

**Fix.** [Whatever a connection queues behind an unclaimed batch goes as unclaimed too](../../crates/kafka/src/keeping/unclaimed.rs), so a slot that refuses the first refuses the rest.
Once the first is refused they all get turns, as after [the node's own refusals](our-own-timeouts-doubled-kafka-records.md). The writer no longer joins a claimed batch to another producer's unclaimed one, whose fate it would share.
To hold the queue while the keys are claimed was rejected on paper: claims travel in the same queues, and only the gateway can make them.

**Tests.** `test_a_batch_that_is_sent_before_a_refusal_is_heard_does_not_overtake` is the one that was expected to fail. It and `test_a_batch_with_no_key_to_claim_does_not_overtake` fail without the fix.
`test_librdkafka_on_its_defaults_stays_in_order` has the real client, but passed without the fix too.
With batches of three and several thousand records a second, run by hand, librdkafka had keys out of order in 5 topics of 12 before, and in none of 48 after. The joining has `a_batch_is_not_joined_to_one_that_may_be_refused_for_its_unclaimed_keys`.

**Cost.** Eight bytes for each unclaimed record until it is stored. A producer that makes no retries has each slot's batches refused for 4 s, once. No format has changed.

## A second reading

It was not broken. **By test:** three real librdkafka producers wrote to each of twelve topics of 4 to 64 slots, in batches of 1 to 20, some with repeated values, while the first native records came.
Ten topics had keys out of order before the fix, and none after. No record was lost, doubled or failed. The two tests by hand fail without the fix, and the first has the steps and the demand of the one that was expected to fail.

**By reading:** turns only refuse, so they cannot have a record taken for a retry, and they lapse 4 s after a refusal. A batch that follows an unclaimed one is checked by its slot like any from a gateway that has yet to hear of native producers.
There is one more cost, which was not measured. Where unclaimed and other batches without an id alternate in a slot, as librdkafka's and Java's may, they are not joined, and only five are in flight at a time.

## What is left

- Clients whose retries a node does not know. A turn is kept for records that come back unchanged. `test_any_producer_without_an_id_keeps_its_order_when_native_producers_first_come` is expected to fail.
- A batch that the node refuses itself, for want of room or to prompt its client, while the slot's refusal of an earlier one is on its way. It gets the earlier turn. That is from reading.
- The 4 s run from when the connection next writes to the slot, and not from when its producer hears of the refusal. If that answer waits longer behind a stuck partition's, the turns lapse. That is from reading too.
- A batch whose claims were lost or revoked is refused in the same way, and can still be overtaken. This fix does not carry over: the batches behind it may have later claims, or need none, and are then stored. No other was tried.

Other clients' batches are now queued again by the node, which waits a second for that. After one such wait in vain, it waits for none for 30 s:
`test_a_producer_without_an_id_keeps_its_order_when_native_producers_come_just_after_a_stall` is expected to fail. To wait each time would hold every slot of the connection for one that is stuck.
