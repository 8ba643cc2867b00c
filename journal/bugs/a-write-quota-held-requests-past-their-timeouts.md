# A write quota held Kafka's requests past their timeouts

**Found by** independent tests of floods, and of bugs that other logs have had.

**How it showed.** librdkafka without idempotence had a backlog of over a minute of its quota. It hung up and sent it again, and up to 2,256 of 135,000 records were stored twice.
Sixty producers that shared a quota sent one batch each. After one request timeout none was answered again.

**Cause.** A request waited for the quota with no limit, and those behind it lay unread. One whose client had hung up kept its place and was charged, so retries queued behind dead requests, and died too.

**Fix.** A request leaves the queue uncharged when its client hangs up.
Each connection adds up its waits since it was last idle, which bounds the age of its next request. At seven tenths of its timeout, a batch of librdkafka's without a producer id is refused unstored.
That goes the way of a batch that finds no room, so later ones are refused until it has come back. Those are not charged, or they would use up the quota that it needs.

**Not built.** To refuse idempotent batches too would gain nothing, since their retries are known on any connection. Sarama and KafkaJS have few retries, so a refusal would drop their records. To let a late request in regardless would end the quota for a client that ignores `throttle_time_ms`.

**Undone for Java and franz-go.** An independent test of the fix showed that refusals reordered Java's records at loads that had been safe. By reading, its pause for `throttle_time_ms` outlasts the 4 s for which a refused batch keeps its turn.

**Loans, for Java and franz-go without an id.** A late request is let in and charged, and its answer names the whole debt. Kafka does that with every request, and Java adds the pause to the timeouts of those in flight.
A connection gets five loans until they are paid, so one that ignores its pause gains five requests once. A credential may owe 100 MiB, which one request could already overdraw. The first request in line waits only for the debt that it found, or it might never see the end of later loans.
A request's age now includes its wait for memory, and a wait with nothing behind it no longer ages the next request.

**Undone for all other clients.** An independent test showed that aiokafka and kafka-go, which ignore their pause, ran up a debt that failed their own records and their neighbours'. They wait as before.
It also showed that librdkafka's refused request rejoined the line at its end, and starved if that was over 21 s long. Its connection now keeps the place.

**Considered instead:** to refuse Java and stop the keeper's clock for its pause. Java puts refused batches back last first, so the one whose turn it is can stay behind one that is refused again and again.

**Tests.** `test_write_quotas.py`.

**Cost.** Such a client sends its backlog again about every 21 s, and with few `retries` fails records that used to wait: 1,967 of 20,000 in one run with two. No format has changed.

**Left.** A librdkafka whose `socket.timeout.ms` is below its `request.timeout.ms` still hangs up first, since only the second is in its requests. Other clients can time out too. Their request is then dropped, unless it was let in just before the hang-up.

## KafkaJS

It gives a request up and stays connected, so both that and its retry were stored. A request without a producer id that may be KafkaJS's is now refused unstored once it has itself waited for 95% of its `timeout`, and keeps its place. That costs the retry which the timeout would have.
One that sets `timeout` below `requestTimeout` uses its retries up sooner. The test is `test_kafkajs_is_refused_what_its_quota_would_hold_beyond_its_timeout`.

**Left.** A request that has lain unread behind others can be older than the node knows. The bound on its age grows without end while a client keeps several under way, so to go by that would use up KafkaJS's five retries in plain use.
