# Topic configs said what was not so

**`max.message.bytes` was accepted and ignored.** It was on a list of configs that only tune Kafka's storage. So were the two bounds on timestamps, which also decide what is refused.
All three are now kept in the stream's tags, and checked where any bad record is, so the rules for idempotent producers and for KafkaJS see an ordinary refusal.

A value above Kafka's default is refused, since a record cannot pass 1 MiB. That breaks programs which raise it as a matter of course. To accept it would move the failure to the day of their first large record.
The defaults are not enforced: batches of up to 3.5 MiB, and timestamps from wrong clocks, have always been stored.

No value was checked either, so `retention.ms=-2` meant for ever. Each config now has a type and bounds.

**Every slot of a healthy topic was "under min ISR".** Metadata shows one replica, and `min.insync.replicas` read as 2. It now reads as 1.
Showing three replicas was not built: some clients are shown one broker on purpose, and invented replicas would look healthy whatever had failed.

The tests are `test_a_healthy_topic_passes_the_usual_health_checks`, and the comparison's `Produce`, `CreateTopics` and `IncrementalAlterConfigs`.
