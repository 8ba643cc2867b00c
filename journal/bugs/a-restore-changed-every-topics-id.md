# A restore changed every topic's id

**Found by** a tester. After a restore, a running librdkafka 2.6.1 read nothing more, and franz-go read on but never committed. Its producers failed everything.

**Cause.** A topic's id had its cluster's in it, and a restored cluster has another. Those clients take a new id for a topic that has been made again.

**Fix.** The id has that of the cluster which made the stream. That is the one among the map's forebears whose mark the stream's id has, or else the oldest. No id changes at an upgrade, and nothing new is stored.

**Tests.** `test_a_topic_keeps_its_id_through_restores` and `a_topic_keeps_its_id_through_every_restore`.

**Cost.** None. A restore onto nodes below version 3 notes no forebear, and still changes the ids.

## A topic that really is made again

franz-go keeps the old id on purpose, and refuses its own commits with `UNKNOWN_TOPIC_ID` until the topic is purged or the client is started again (`uncommittedFrom`). Those never reach a node.
Only to hide the new id would help. But a client that has been told an id ignores Metadata without one, and the id is what stops its producer from sending the old topic's batches.
`test_franz_go_commits_in_a_topic_that_was_made_again` is expected to fail.

## A commit with an epoch that its application has kept

A tester's application kept the `TopicPartition` that librdkafka's `committed()` gave it, and committed each new offset in that. In a namesake all those commits fail, since they have the old topic's epoch.
They are the same bytes as a commit of an old offset, which would make the group skip records. Both other answers have been built: to store it was the first bug, and to drop it in silence the second.
To tell librdkafka no epoch would let every member that has yet to read a record skip. Such commits succeed now that [a name never uses an offset twice](a-name-never-uses-an-offset-twice.md): `test_an_offset_of_a_namesake_is_committed_with_the_old_epoch`.
