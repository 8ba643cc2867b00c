# Kinesis stored twice what it could have recognised

**Found by** a review.

**An SDK's own retry.** A request failed after 20 s with its record in doubt, boto3 sent it again, and both were stored. Both had the same `amz-sdk-invocation-id`.
A node now keeps the outcomes of a caller's recent calls by that id, and a retry waits for them and sends only what has failed. A `PutRecord` that has been sent is not given up
for 100 s more, since nothing could then say whether it was stored. Tests: `test_a_call_whose_answer_is_lost_is_stored_once` and
`test_a_record_that_is_in_doubt_when_its_request_fails_is_stored_once`. It costs up to 6 MB for each caller, and a hash of each request.

**The KPL** sent an aggregate again whenever the answer named a shard that it did not expect: 2% of its records, through six reshards. It is now known by its `User-Agent`, shown
64 shards that never change, and told the one that it expects. Each record of an aggregate is stored under its own key. Test: `test_the_kpl_stores_each_record_once_if_it_aggregates`.
The shard ids in its results are no longer the stream's, and one KPL holds itself to 96 MB a second.

**What is left.** A retry at *another* node is stored again. Partitions would have to remember invocation ids, and hand them on to their children. Using the id as a producer's
would do the first with no new format, but a producer's row lasts as long as its partition. An aggregate that fails in part is sent again whole.

The review's script for the KPL has a proxy that drops the `User-Agent`, so it still shows doubles, as any such proxy would. With that header passed on, it doubled none of 10,900.

**A second reader** found the KPL's test as strict as that script: the real KPL, through reshards, with no record doubled, lost or sent again.
`test_known_issue_a_call_that_an_sdk_retries_at_another_node_is_stored_twice` shows what is left. Passing a call to a node that its id picks would not help, since a
retry goes elsewhere mostly when a node has died. From reading: a retried `PutRecords` also sends again the records that it gave up in doubt after 20 s.
