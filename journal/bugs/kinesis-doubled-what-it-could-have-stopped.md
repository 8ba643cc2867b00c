# Kinesis stored twice what it could have recognised

**Found by** a review.

**An SDK's own retry.** A request failed after 20 s with its record in doubt, boto3 sent it again, and both were stored. Both had the same `amz-sdk-invocation-id`.
A node now keeps the outcomes of a caller's recent calls by that id, and a retry waits for them and sends only what has failed. A `PutRecord` that has been sent is not given up
for 100 s more, since nothing could then say whether it was stored. Tests: `test_a_call_whose_answer_is_lost_is_stored_once` and
`test_a_record_that_is_in_doubt_when_its_request_fails_is_stored_once`. It costs up to 6 MB for each caller, and a hash of each request.

**The KPL** sent an aggregate again whenever the answer named a shard that it did not expect: 2% of its records, through six reshards. It is now known by its `User-Agent`, shown
64 shards that never change, and told the one that it expects. Each record of an aggregate is stored under its own key. Test: `test_the_kpl_stores_each_record_once_if_it_aggregates`.
The shard ids in its results are no longer the stream's, and one KPL holds itself to 96 MB a second.

The review's script for the KPL has a proxy that drops the `User-Agent`, so it still shows doubles, as any such proxy would. With that header passed on, it doubled none of 10,900.

**A second reader** found the KPL's test as strict as that script: the real KPL, through reshards, with no record doubled, lost or sent again.
It also found that a retry at *another* node was stored again, and that a retried `PutRecords` sent again what it had given up in doubt.

## Receipts

From cluster version 3, each record goes to its partition with a *receipt*: a hash of the caller, the invocation id, the request's body and the record's place in it. The leader takes that off,
and logs where the record went (`replica/src/receipts`). A record whose receipt, key and value it has seen gets the first one's place. Snapshots have the table, and it travels to children with the keys, ahead of the seal.

Tests: the simulator's `receipts.rs`, with four mutants; `test_a_call_that_an_sdk_retries_at_another_node_is_stored_once_through_a_reshard` and
`test_records_that_were_given_up_in_doubt_are_stored_once_when_their_call_is_retried`, which both fail at cb27d75.

**It costs** about 22 bytes in the log for each record that comes through this API, and a second copy of it at the leader. A busy partition holds up to 2.6 MB on each replica, and has up to 0.7 MB more in each snapshot and for each child.
All of a node's receipts are held to a sixteenth of its memory. There is a new entry, a new status in acks, and a new tail to snapshots.

**Rejected.** Passing a call to a node that its id picks: a retry goes elsewhere mostly when a node has died. The id as a producer's: that row lasts as long as its partition, and no child has it.
Refusing a retry whose first attempt is unknown: the application would then send it again, as a new call. Sending the whole table with the last piece: that is repeated every 50 ms, and would fill a thin link.

**What is left.** A retry that comes after 32,000 more records in its shard, after 15 minutes, or after a forced seal. No bounded table can close that, since a retry does not say how old its first attempt is.
One without a receipt is the same whether that attempt was stored or never came: `known_issue_a_receipt_is_gone_after_a_tables_worth_of_others`.
And a call that the application makes again, as the KPL does with an aggregate that failed in part: `test_known_issue_a_call_that_the_application_makes_again_is_stored_again`.

**A second reader** found that a merge could drop the receipt of a record that had just been stored. Rows come oldest first, so a busy parent's full table pushed out all of a quiet one's, and a retry was stored again.
A child now keeps its parents' rows apart until it opens, and then keeps the latest of each: `a_merges_child_keeps_the_latest_receipts_of_both_parents`. It costs a second table until then.
It also sent every call to two real nodes at once, through 24 reshards each of a stream and a topic. Both got the same answers, and 891,000 records were stored once and in order. Upgrades were only read.

A third found the same loss in a child's replica that starts from a snapshot in mid-merge, since a snapshot does not say whose rows are whose. Its rows are now kept apart too:
`a_child_that_starts_from_a_snapshot_in_mid_merge_keeps_the_quiet_parents_receipts`.
