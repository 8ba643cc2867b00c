# One record's odd time spoilt its neighbours' for Sarama

**Found by** a tester. A producer dated one record in microseconds. Sarama then read other producers' good records with times that nobody had sent.

**Cause.** A fetch's records were one batch, in which each time is a distance from the first. Sarama counts that in nanoseconds, which overflows at 292 years. Kafka keeps each producer's batch apart.

**Fix.** A record that is over 250 years from its batch's first begins another.

**Test.** `a_time_in_microseconds_has_a_batch_of_its_own`.

**Cost.** One answer has at most 64 batches of a slot, so a topic whose times swing that far at every record is read more slowly.
