# KafkaJS's second copy of a request for two topics came behind other batches

**Found by** a tester of 00c2d403: one call in 63 planned stops had both its records stored twice.

**Cause.** When its leader moves between its look-ups of two topics, KafkaJS sends the request to both nodes. A slot compared the second copy only with its latest batch, and for 10 s.
But if the second fails it is retried, behind other tasks'. From its source there are two more cases. If the first fails and the second is slow, it does not wait, and sends a third on the same connection.
And a request without keys did not say which connection it came through.

**Fix.** A slot compares it with the last batch like it, for a minute, and keeps those that another connection's have pushed out, as it does for Java. A slow answer in a connection's first minute
makes later requests count as another connection's. Eight bits of a keyless request's number stand for its connection, so one such copy in 256 is still missed.

**Tests.** `a_second_copy_of_a_request_for_two_topics_is_known_behind_other_batches`, `a_second_copy_without_keys_is_known_by_its_request` and `test_a_request_for_two_topics_that_kafkajs_repeats_while_it_is_slow_is_stored_once`.

**A tester of that fix** found two new faults on slow disks, where every answer changed the connection's name. The batches that were kept for that pushed out a displaced one, which was then doubled, and every other heartbeat failed.
Displaced ones now go last (`batches_of_many_connections_do_not_push_out_one_whose_retry_is_awaited`), and the name stays once a failed send has been repeated.

**Cost.** After a reconnection, a send to several topics fails once if it repeats records of the last minute.
