# Kinesis answered with a number that was not the record's, and listed half of the hashes

**Found by** a review.

**A sequence number.** When an ack is lost, the producer learns that a record is saved, but not where. The answer was then the shard's end, and `AT_SEQUENCE_NUMBER`
skipped the record. The first fix read back from the end until it had found it. Test: `test_a_record_whose_ack_is_lost_gets_its_own_sequence_number`.
[Receipts have since replaced that read](#no-number-is-guessed).

**The trim horizon.** Retention by size deleted one parent of a merge, and `AT_TRIM_HORIZON` then listed only the other. Both now go together. Test:
`a_merges_parents_are_deleted_together`. It keeps one more partition for a while. Nor does a page in the object store end between them: `a_page_does_not_end_between_a_merges_parents`.

**A second reader** found two more, which are now fixed. Each test was expected to fail until then.

- A caller that may only write still got the shard's end. The node now asks the partition for the record's [receipt](kinesis-doubled-what-it-could-have-stopped.md#receipts), which needs only the right to write.
  Test: `test_a_caller_that_may_only_write_gets_its_own_sequence_number_when_an_ack_is_lost`.
- The number that continues a subscription did not carry its `AT_TIMESTAMP`, so records from before that time were given too. Until a record has been given, it now has that in place of the partition. It is shorter, not longer, than
  other numbers, so that a consumer which compares them drops nothing. A node of release 0.2 refuses it. Test: `test_a_continued_subscription_keeps_a_time_that_is_yet_to_come`.

That number first had the time only while it was yet to come. **A second reader** was given earlier records by a subscription that was still passing over them when the time came:
`test_a_continued_subscription_keeps_a_time_that_has_come_before_it_has_caught_up`.

## No number is guessed

Two wrong answers were left. When the receipt could not be had, the node read the shard, and could take a record that was alike in every byte. When that failed too, it gave the shard's end.
And it gave up on the receipt too soon: a question whose own ack was lost was not asked again.

The read and the shard's end are both removed. The node asks for the receipt until it has an answer, for the 8 s that the two ways had between them. With none, the record is answered as saved,
and its `SequenceNumber` is the word `unknown`, which `GetShardIterator` refuses. Tests: `a_record_that_cannot_be_found_is_answered_as_saved_and_with_no_number`, which was the one expected to fail,
and `a_question_whose_own_ack_is_lost_is_asked_again`.

**It costs** the number where the read would mostly have found it: after any lost ack below cluster version 3, or when the [receipt has gone](../../docs/kinesis.md#which-promises-it-cannot-carry).
The word is outside the API's pattern for that field. SDKs pass it on, but an application that parses it as a number gets an error, for a record that is saved.

**Rejected.**

- *An error.* An SDK's retry is stored again just when the receipt has gone, and a failed entry of `PutRecords` comes back as a new call.
- *No field, or an empty one.* The KPL takes that for a failure, and sends the record again.
- *`0`.* It would pass for a number, below the writer's earlier ones.
- *Reading, and taking only a sole match.* That needs a point which the record is known to be after. The lost ack may have said that an earlier attempt had stored it, anywhere in the lineage, and then the sole match is another's.
  Below version 3 it could be sound, but each node would have to track every shard's end, for a state that an upgrade ends.
- *Waiting longer.* The client's own timeout would have it send the record again.

**The number cannot always be given.** The shard may go down for good between saying that a record is saved and saying where. Putting the place in every repeated ack would close that, but only from a table like that of the receipts, which must forget too.

**On real nodes,** all 93,567 answers had the right number through 30 kills of the leader. In a build with receipts switched off, as below version 3, 4 of 5,467 said `unknown` through 6 kills.
The rest were right, and boto3 sent none again. The KPL's rule was read in its source.

### A second reader

**Real clients take the word.** Against a build that gave it for every record, the KPL (aggregating and not) and the Java and JavaScript SDKs stored 37,650 records, each once. Those SDKs and boto3 also passed it
as the next `SequenceNumberForOrdering`, which the node ignores: `test_the_word_given_in_place_of_a_number_will_do_for_ordering`. The audit's checks ask only whether a write's answer has the field.

No wrong number was found by reading. Nor can a repeated question store anything, since it is a filler. The replaced test is as strict: it allows neither a number nor an error, where the old one allowed an error.

Two things broke, and are fixed.

- **The KPL doubled records that the node knew to be saved,** since the asking outlasted its timeout. In a build that held each request for 8 s and then had a silent shard, it stored 2,650 records three times each.
  Its timeout is set to 6 s, though this version bore 12 s and not 16. The asking now ends when a KPL's request is 5 s old, and the same run doubled none. It costs the KPL its number after a longer failover.
  Test: `the_kpl_is_told_of_a_saved_record_before_it_would_send_it_again`. A request whose *records* wait that long is still sent again. The other SDKs' retries are known by their receipts.
- **One silent shard cost a request's other records their numbers.** The answers were awaited in order, so those behind it were dropped when the time ran out. Each is now awaited by itself.
  Test: `a_silent_shard_does_not_cost_other_shards_records_their_numbers`.

**Still open:** the word is outside the API's pattern, and the `ShardId` beside it can be a descendant's. It is in the README's known issues.
Test: `known_issue_a_record_that_cannot_be_found_is_answered_outside_the_apis_pattern`.

A third reader found no fault in the 5 s limit, by reading only: a question that runs out of time, or has none, changes no record's outcome.

**A third reader** found no fault in those two fixes. On real nodes, a request that named the KPL had its shard's followers paused for nine lengths from 1 to 5.5 s. Each was answered within 0.1 s of the pause's end, and stored once.
Up to 5 s its records had their own numbers, and at 5.5 s the word. That was boto3 under the KPL's name, and no shard fell silent after it had saved them.

### Why the word has no fix

A later look changed no code. Take a record whose shard says that it is saved, and then answers no more, or has forgotten the receipt. The node has four kinds of answer.

| answer | why it is worse |
|---|---|
| the record's number | Only the shard has it. To put it in every repeated ack needs the place of every record that any producer may not have heard of, for as long as that one is away. A bounded table forgets |
| other digits | They differ from what readers are given for the record, and sort wrongly among its key's numbers. That includes digits which carry the receipt, for `GetShardIterator` to look up later. Nothing would warn |
| an error | It is what a node that never learnt of the save would say. The retry is stored again if the receipt has gone, or if the application or the KPL makes it |
| none | The client's timeout is that same error |

So the choice is between a wrong number, a double, and a word that an application can see to be no number.

### An attempt to put the place in every ack

The first line of that table was then tried, so that a node would never know that a record is saved without knowing where. It is not kept.

1. The leader answered a repeated record with its receipt's place. A producer whose records had receipts ignored any ack that left a place out, and sent them again.
2. A sealed partition gives only a count. So such a producer ignored that too, and sent the records to the child, which has the receipts.

In the simulator an ack was lost, and then came one of these. A pass means that the producer's own outcome had the place, with no further question, on three seeds.

| after the lost ack | as it is | with 1 | with 1 and 2 |
|---|---|---|---|
| a later batch's ack | no place | passes | passes |
| a failover | no place | passes | passes |
| a roll | no place | no place | passes |
| 33,000 other records | no place | no place | no place |
| those, and a roll | no place | no place | **stored twice** |

The first three are those in which the receipt is still there, so the node's question finds the place today. If the shard falls silent before that question, the attempt only trades the word for a record in doubt, which its application may store again.
In the last two nobody has the place any more. A larger table would move that limit, and so would a search of the log, which lasts only until the partition is released, since an object has no commands.

## Searching the log

One pause of 4 s was enough for the word. A busy shard takes more than its table's 32,768 records in that time, so the receipts had gone when the paused node asked for them.

**Fix.** Every entry's command has its records' receipts, in an open log and in a sealed file. When the table lacks one, the gateway has the shard's [log searched](../../crates/kinesis/src/log_search.rs), newest first.
A step is one call, which reads 16 chunks on a reading thread, and the node keeps nothing between steps. All of a caller's requests for one shard share one search, since one lost connection loses many acks.
The time limits are as before, and no saved record is answered with an error.

A larger table was rejected: at 80 bytes a row, 5 s of 100,000 records a second is 40 MB for each replica of each shard. The search costs nothing until an ack is lost.

**Tests.** `test_a_record_gets_its_own_sequence_number_though_its_receipt_has_left_the_table` got the word in six runs of six before.
`receipts_that_have_made_way_are_found_in_the_log_after_a_failover_and_after_a_roll` has the search in the simulator.

Two earlier forms of the first test showed the bug only by chance. Pausing the followers also paused the gateway's entry node, which need not be its own. And with syncs of 0.4 s, the frozen leader woke to its followers' answers, and acknowledged the records itself.

### What is left

The word is still given if the shard stops answering after it has said "saved", or its file has been released to the object store, or a KPL's request is already 5 s old.
An ancestor's log is not searched, which matters only when another attempt at the same call has stored the record there.
