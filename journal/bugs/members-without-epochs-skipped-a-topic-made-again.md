# KafkaJS's and Sarama's members skipped the start of a topic that was made again

**Found by** a tester, and left open by [leader epochs](a-consumer-read-on-in-a-topic-made-again.md#leader-epochs), which those two do not keep.
A member that came back on new connections read the new topic from its old offset, and committed there. Each of the three real clients got 2 of 6 records, with no error.

**Cause.** Its fetches and commits name only the topic.

**Fix.** A commit also has the member's id, which a client takes anew from each join's answer. So such a member [is told an id](../../crates/kafka/src/groups/outdated.rs) that ends with the last stream made so far.
A commit in a later stream is of a topic that has been made since it asked for its offsets. That commit puts every slot that has no offset at 0, and gets `REBALANCE_IN_PROGRESS`, as do its heartbeats.
It joins again, and reads the new topic from the start. Its other topics' offsets are stored. Any node can judge this, and nothing new is kept.

**Rejected.** To begin a namesake above the old topic's offsets. Offsets would not be dense from zero, tools would show a size of trillions, and the map would have to remember every name that was ever deleted.

**Tests.** `test_members_without_epochs_read_a_topic_that_was_made_again_from_its_start`, with KafkaJS and two Saramas, and `test_a_member_without_epochs_does_not_commit_an_old_offset_to_a_namesake`. Both fail without it.

**Cost.** One commit fails, and what it was for is read again. The id that such a client logs has a suffix that `kafka-consumer-groups` does not show.

## Members that joined again first

**Found by** a tester. A member that was told that it was out of range joined again before it committed, found no offsets, and began by its reset policy. With `latest`, which is the default, it skipped.

**Fix.** A join has the old id too. That now also has the member's generation, and a checksum of its topics. If those are the same, and one is newer than the id, the node commits that topic's start in the member's name before it joins.
No generation can begin meanwhile, and that commit has the lowest stamp, so it undoes none.

**Tests.** The first above, which now has both policies, and `test_a_member_without_epochs_that_joins_again_first_finds_its_group_at_the_start`. Without the fix, the three real members got none of 6 records with `latest`.

**Cost.** A member that commits also reads from the start a topic that it had subscribed to before that was first made. Its first join after any stream is made looks its topics up.

**A tester** found that the first form left a listener which never commits with offset 0, so that it replayed the topic at every start. It is now done only on a connection that has committed, or been told of a commit.

## An attempt for kafka-python 3

It keeps its place in any slot that it has again after a join, and so skips with either policy. To expel it would not do: it looks at whether it has lost its slots only once, before the commit that would tell it.
So it was given no slots for one heartbeat, and then told to join again. That mended the test, but a tester found two bugs. It forgot its places in its other topics, and skipped where it had committed nothing. And it throws away a join that ends between two polls, so most that work between polls still skipped.

A second form took away only that topic's slots, until a heartbeat showed that it had noticed. The tester's first script then passed. But a member that polled for 30 ms joined 160 times in 25 s, and read nothing more of any topic.
A topic that is merely new to a member brings the same round, so this risked plain use, and was undone. `test_kafka_python_3_reads_a_topic_that_was_made_again_from_its_start` is expected to fail.

## An attempt for librdkafka before 2.1

A tester saw that it is taken for a library that keeps epochs, so its id has no note. kcat, with 2.0.2, got 2 of 6 records. It was then known by its version, and got all six.
But it commits nothing until it has passed its old offset, which can take days. Another tester had it read a new topic rightly from the start, and then be sent back to read 3,200 records again. So this was undone.
`test_a_member_of_an_old_librdkafka_does_not_commit_an_old_offset_to_a_namesake` is expected to fail. Left to try: have it join again at its first heartbeat after the topic is made.

## What is left

A member that has lost its place in the group meanwhile, or has changed its topics, as some do while one is absent, is a new one, and begins by its policy, as in Kafka.
So does one that joins again before it has committed on its present connection. It is the same there as a listener that never commits.

Until that commit or join, the member may be given records from its old offset on, ahead of the earlier ones. A consumer that is in no group, or commits nothing, is never told.
Its fetch is the same bytes as that of one which means that offset of the new topic, so only the rejected way could tell them apart. The two expected failures in `test_fetches.py` show it.

## Since then

[A namesake now begins above the old topic's offsets](a-name-never-uses-an-offset-twice.md). What is said here to be left remains only for a name that the cluster does not remember.
