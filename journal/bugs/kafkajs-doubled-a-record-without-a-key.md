# KafkaJS's retry of a record without a key went to another slot

**Found by** an outside tester, and reproduced on bfbccf96 in eight runs of eight. Apache Kafka 4.4.0 doubles the record too, and loses the next one for the first partition.

**Cause.** KafkaJS picks a slot again at each try, and a row is for one slot.

**Fix.** Before a producer's first batch without a key on a later connection, [the gateway](../../crates/kafka/src/clients/kafkajs/keyless.rs) asks every slot for that producer's last batch. It also notes those of its own failed requests.
A request like one of those fails once as probably stored, unless it has the same batches for the same slots. It cannot be acknowledged, since a repeat on purpose is the same bytes.

**Testers broke the first form of that** in three ways. It compared single batches, but a record without a key joins another slot's keyed ones at each try. Now a request is judged whole before any of it is queued, and each batch carries its request's fingerprint.
A slot told only of a displaced batch if it had one, and now tells of its latest too. And a node that was cut off stored its copy [after the slots had been asked](a-node-that-had-hung-up-stored-what-it-had-queued.md).

**What was weighed.** Metadata that gave only the first slot a leader would bring the retry back there, with a number that tells. But KafkaJS asks any node, would fail its other sends meanwhile,
and would join the batches of one send. That was not built.

**Tests.** `test_a_kafkajs_record_without_a_key_is_not_stored_again_in_another_slot`, the two that follow it, and the unit test of `keyless`.

**Cost.** That send fails though it is stored, or is in part. The first such batch waits for all of the topic's partitions.

**What is left.** Records that a producer has sent to several slots are not doubted, or each reconnection would fail a heartbeat. So their retry is still stored twice:
`test_a_kafkajs_heartbeat_without_a_key_is_stored_once_though_its_answer_is_lost` is expected to fail. So could a first try that is still on its way when the slots are asked, as from a paused node.

Heartbeats have [since been fixed](kafkajs-doubled-a-keyless-send-behind-others.md), and [a late first try in part](a-late-first-try-doubled-a-keyless-record.md).
