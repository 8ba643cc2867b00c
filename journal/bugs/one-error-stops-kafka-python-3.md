# One error stops a kafka-python 3 producer for good

**Found by** a tester of a3dea9c8. After one key of 2 kB, or a forced seal with a record waiting, all its later sends failed, to any topic. None was stored, and nothing acknowledged was lost.

**Cause.** It is idempotent by default, and takes any error that is not retried for fatal, but for three about numbers and epochs. It does the same at Kafka's own refusal of a large record.

**Not fixed.** It survives `OUT_OF_ORDER_SEQUENCE_NUMBER`. But that says that a batch is not stored, so in place of "probably stored" it would have an application send the records again, and double them.
For a long key it would be true, but would hide the reason, and its source says that its other batches in flight then fail too. That is left to try. A producer that stops with an error loses nothing unseen.

**Test.** `test_kafka_python_3_is_given_no_error_that_it_takes_for_fatal` is expected to fail.

**Narrowed.** The limit of 1 KiB was for the key table, which has only keys with a `key_seq`. Any other key may now be 64 KiB, so the report's ten sends are all stored. That bound stays, so that the largest record still fits a parcel.
