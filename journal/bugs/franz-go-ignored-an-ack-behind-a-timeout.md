# franz-go without an id doubled a batch that was in flight behind a timeout

**Found by** a second reader, and it was a known issue. It takes `MaxProduceRequestsInflightPerBroker` above 1.

**Cause.** franz-go ignores the ack of a batch behind one that failed, and sends both again. The node expected only the first.

**Fix.** Such a batch is answered with a timeout too, and so its retry is expected and known.

**Test.** `test_franz_go_with_several_requests_in_flight_doubles_nothing_at_a_timeout` was expected to fail.

**An idempotent one** was suspected of reusing numbers after a record's timeout, so that a second batch in flight could match the row's next. 1.22.3 raises its epoch whenever it fails a batch that it has written,
and after a purge has one batch in flight until it gets an ack. That is from its source, and the audit's `impatient` and `purging` habits play both.
