# An undeclared backup killed idempotent librdkafka

**Found by** a tester, as a cost of [taking copied folders for a move](a-move-was-taken-for-a-loss.md).

**How it showed.** All folders were put back without `--restored`. A running producer that had saved anything since the backup got a fatal error, and never wrote again.

**Cause.** Only after a known loss did a slot let a producer jump over numbers that it lacked. Otherwise that gap is called out of order in the end, which for librdkafka's oldest batch is fatal. KafkaJS could not get past it either.

**Fix.** Those two never overtake themselves. So if their row is from before a jump in the offsets, and their gateway has no earlier batch, the gap can only be a loss, and they jump.
Java, franz-go and Sarama raise their epochs, as before.

**Test.** `only_a_client_that_never_overtakes_itself_jumps_where_no_loss_is_known`. In the tester's script the producer now goes on.

**Cost.** Such a producer no longer shows that a backup was not declared.
