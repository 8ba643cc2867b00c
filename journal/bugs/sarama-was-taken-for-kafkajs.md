# A Sarama that did not name itself was taken for KafkaJS

**Found by** the audit. In 50 plain kills, Sarama 1.45.2 on its default `Version` had 76 acknowledged records doubled and 3 reordered.

**Cause.** It asks for no ApiVersions then, and its batches have their latest time, so it got KafkaJS's rules. But it cuts a retry anew under the same first number, and that was stored as the next send.

**Fix.** Nothing in a batch tells the two apart, and KafkaJS too asks for ApiVersions only on its first connection. But Sarama asks for its id with a timeout of zero, and KafkaJS never raises its epoch.
So such a client [is given epoch 1](../../crates/kafka/src/clients/software.rs), and no batch of an epoch above zero is taken for KafkaJS's. That also has it doubted after a loss, whatever its times.

**Test.** `test_a_sarama_that_does_not_name_itself_is_not_taken_for_kafkajs`.

**Cost.** A retry that is cut anew fails, as in Kafka, though its first records are stored. A Sarama that got its id from an earlier build is mistaken until it raises its epoch.
