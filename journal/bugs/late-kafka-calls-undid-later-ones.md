# A paused node carried out Kafka's calls that their clients had given up

**Found by** reading, for [the table of every call](../every-call-kafka.md).

**How it showed.** Requests lay in a node's sockets while it was paused. When it woke, it made a topic, changed a retention, deleted a group and its offsets, and put a connection's first commit over a later one.

**Cause.** These calls have no id, so a client that has made one elsewhere cannot take the first copy back. Only Produce and DeleteTopics were refused after a pause. The others were dropped only if the node saw the hang-up first.

**Fix.** For a second after a pause of over 15 s, all are refused, with an error that a client which is still there retries.

**Test.** `test_a_change_that_has_waited_through_a_long_pause_is_refused`.

**Cost.** Such a retry. No format has changed.

**Left.** A request that a proxy or the network holds, without the hang-up behind it, is the same bytes as a new one. It is carried out, as in Kafka.

**A tester** found that librdkafka retried such a refused commit behind its newer ones, and undid them. It now gets the error that it does not retry, and the same test looks at that.
