# Two transactional copiers stalled

**Found by** two independent tests of clients under faults. The two have nothing in common.

| client | how it showed | attempts to repeat it |
|---|---|---|
| librdkafka | `send_offsets_to_transaction` had not succeeded 78 s after the last fault, when the run ended. Its last log line was a failed send, on a connection that had been reset 8 s before. The coordinator timed the transaction out, and the application never heard | None of 18 producers stalled, in each of two runs with half-open connections |
| kafka-python 3.0.13 | It stopped in silence at 14,690 of 31,865 records, about when a node was killed | Ten copiers of ten stalled when each node was killed in turn, and two of ten in a rolling restart |

Neither lost or doubled a record.

**Cause.** kafka-python's is in the client. If the dial to its coordinator is refused, its sender looks the coordinator up again, but never queues the request again. With that one line mended, none of ten stalled in six faults. A node that has died cannot prevent it.

librdkafka's is not known, nor whether it is in the client or the node. So there is no fix, and no test.
