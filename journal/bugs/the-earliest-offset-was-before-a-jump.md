# The earliest offset was before a jump

**Found by** replaying faults that users of other brokers have reported, and by running Spark.

**How it showed.** An empty topic that had been made again ran from offset 0 to 2³². Faust waited for good for its last record, Debezium took it for a full history, and Spark with `maxOffsetsPerTrigger=100000` would have run empty batches for 13 hours.
A new topic of a restored cluster did the same, and so did a slot that had no record before a restore, or none left.

**Cause.** Every client was given the lowest offset from which a fetch is served, since [Sarama goes to the end](kafkas-offsets-counted-a-jump.md) if its commit is below the earliest.

**Fix.** [`starts.rs`](../../crates/kafka/src/fetch/starts.rs) has the rule: the earliest offset is the first record's, or the end. Fetches are judged as before.

| who keeps the lower offset | outcome |
|---|---|
| Nobody, and a group's commits are raised as they are fetched | `OffsetFetch` would need every slot's leader, and an offset that the application keeps is not covered. Not built |
| Those that name themselves Sarama | By default Sarama 1.45 asks for no `ApiVersions`, so it would skip a remade topic's first records in silence |
| **Those, and connections that have not asked for `ApiVersions`** | Kept. KafkaJS and kafka-python 2.0 are among them, and lose nothing by it |

**Cost.** The earliest offset now needs the slot's leader even where retention has deleted nothing, since only the leader knows of jumps. It still takes no read there, unless the slot begins in a jump.

**Tests.** `test_earliest_offset.py`. The test that held a whole topic's earliest offset to be given while its partition was down now holds that no record is read.

## A jump between two records has no fix

After a restore, a Spark job with a limit still crawls from its checkpoint. Its `rateLimit` adds a share of the limit to the checkpoint, and stops at the end. It asks the broker for nothing else, and takes no offset from the records.
So it is quick only if the end is near the checkpoint. But the end must be above every offset that the lost history may have given, and writes never wait for the store, so nothing there bounds those closely.

| option | why not |
|---|---|
| No jump, or a short one | A consumer that had read lost records would skip as many new ones |
| Give the jump's start as the end until the consumer has got there | It would then add its steps to that, as now |
| Refuse a fetch that steps through a jump | Spark retries a failed task on a new connection, which has no history. A tool that bisects offsets would be stopped too |
| **The node warns, and names the remedy** | Kept. A connection that was taken across a jump, and then asks for a later offset within it, is stepping. One run without the limit passes the jump |
