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

## What is left

A member that is told first that it is out of range, or joins again first, finds no offsets and begins by its reset policy, as in Kafka. With `latest`, which is the default of both, real ones mostly did so, and skipped.
A tester found the same. A join has the old id too, so to put the group at the start there is left to try. `test_a_member_without_epochs_that_joins_again_first_finds_its_group_at_the_start` is expected to fail.
kafka-python 2.0.2 was mended too. But 3.0.13 keeps its place through a join, and still skips: it got 200 of 300 records, with the fix and without. To expel it first, so that it loses its slots, is left to try.

Until that commit, the member may be given records from its old offset on, ahead of the earlier ones. A consumer that is in no group, or commits nothing, is never told.
Its fetch is the same bytes as that of one which means that offset of the new topic, so only the rejected way could tell them apart. The two expected failures in `test_fetches.py` show it.
