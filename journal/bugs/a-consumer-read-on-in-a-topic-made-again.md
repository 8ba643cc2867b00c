# A consumer read on from its old offset in a topic that was made again

**Found by** reading, beside [the fetch that named a topic twice](a-fetch-named-a-topic-twice.md).

**How it showed.** If the new topic's slot passed the consumer's offset before its next fetch, it was served from there. It skipped the records before that, with no error.

**Cause.** A fetch has only a name and an offset. "Out of range" was said only while the new slot was shorter.

**Fix.** A connection [remembers where its consumer is](../../crates/kafka/src/fetch/positions.rs) in each slot, and of which stream. A first fetch of the namesake that goes on from there is out of range, once.
So `auto.offset.reset` acts, as it would have a moment sooner.

**Test.** `test_a_consumer_is_out_of_range_in_a_topic_that_was_made_again_and_has_passed_its_offset`.

**Cost.** 80 bytes for each slot that a connection has fetched, within a sixty-fourth of `--memory`. A consumer that is put at that very offset of the new topic on purpose is told so too.

**Left.** A consumer that has come to another connection meanwhile cannot be told from one that means the new topic, and nor can a commit of its old offset. Nor is one remembered once that room is full.
Later versions of Fetch name a topic by its id, and were not tried. `test_a_consumer_that_dials_again_is_out_of_range_in_a_topic_that_was_made_again` is expected to fail.

**A tester** showed that KafkaJS heeds only the first error of an answer, and so still skipped in every slot but one. A slot now counts as told only when its error is the first:
`test_a_consumer_that_heeds_one_error_in_an_answer_hears_of_every_slot_that_was_made_again`.

librdkafka drops what it has fetched ahead at a pause, and resumes below where it is remembered. That is still served, and skips. To refuse every lower offset would also reset a consumer that has found one of the new topic on purpose.
`test_a_consumer_that_fetches_its_last_records_anew_is_out_of_range_in_a_topic_that_was_made_again` is expected to fail.

## Leader epochs

**Found by** the same tester, and listed as open: a consumer that dials again, one that resumes below what it had fetched, and a commit of the old offset.

**Fix.** Kafka's clients keep a leader epoch beside each offset, and we gave none. From version 3 each topic has [one of its own](../../crates/kafka/src/fetch/epochs.rs), which follows from its id.
A fetch with another's is fenced. The client then asks where its epoch ended, is told zero, and reads from there. So `auto.offset.reset=latest` skips nothing either. A commit with another's epoch is refused.

franz-go skipped in one run of that test. If it hears of a new topic id before it is fenced, it checks nothing (`migrateCursorTo`), and counts on a version of Fetch that we lack. So its first fetch of each slot on a connection is fenced too.

A second reset could follow the first, if that led to the old offset. A slot that has been refused now counts as told once its consumer asks ListOffsets for it.

**Tests.** All of `test_made_again.py`, with the real Java, librdkafka and franz-go. Each failed without it.

**Cost.** One more request, OffsetForLeaderEpoch, which clients send whenever a slot moves. It is answered from the node's map. franz-go waits about a quarter of a second more on a new connection. An offset that is copied from another topic of tidelog's must be committed without its epoch.

**Left.** KafkaJS has no epochs, and Sarama does not check them. Nor has any client one for an offset that it was only given. Their requests are the same bytes as those of one that means the new topic, so the two expected failures stay.
Only offsets that go on from the old topic's would tell them. That was weighed, and not built: a new topic would begin with a gap, against the promise that offsets are dense, and tools take its end for its size. [Members are now told by their commits](members-without-epochs-skipped-a-topic-made-again.md).

## What the epochs broke

A tester found three new bugs in plain use.

- Java took the refusal of an old offset's commit for one to retry, so `commitSync()` held a member for a minute, and then threw. A Java member's commit of the deleted topic now succeeds, and stores nothing.
  Anyone else may have meant the new topic, as a second tester showed of a librdkafka member, so it is still refused, and Java's with an error that it does not retry: `test_a_commit_of_a_deleted_topic_holds_nobody_up`.
- librdkafka 2.1 and 2.2 never commit an offset without an epoch over one that has one, and every offset that a group was told now had. They are told none: `test_an_old_librdkafka_is_told_its_offsets_without_epochs`.
  So until they have read a record, they are among those that can skip.
- Sarama commits every offset with the epoch that its group was first told, so it could never commit in the new topic. Only Java's, librdkafka's and franz-go's are now believed. The first test has that too.

## Since then

[A namesake now begins above the old topic's offsets](a-name-never-uses-an-offset-twice.md). What is said here to be left remains only for a name that the cluster does not remember.
