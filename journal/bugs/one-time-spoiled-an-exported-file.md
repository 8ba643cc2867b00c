# One record's time spoiled an exported file

**Found by** trying a public report of Spark's against an export.

**How it showed.** One producer gave its time in nanoseconds. DuckDB and Spark then failed every query of `created_at` in that file, for any key, and no file is ever changed.

**Cause.** Any number was written as milliseconds. Both readers overflow when they make microseconds of it.

**Fix.** A time beyond the year 9999 is null. The readers' own bound is the year 294,247, but SQL's and Python's dates end sooner, and no true time lies between. To clamp it would make up a date. To refuse the record, as Kafka does, would lose a van's readings to its clock.

**The same kind elsewhere.** None was found, by reading each use of a producer's time. `consume` and Kafka's fetch give the number as it came. The dashboard, Kinesis and Python show only when a record was saved, which a node's clock says.

**Test.** `test_a_time_that_no_reader_can_hold_is_exported_as_null`.
