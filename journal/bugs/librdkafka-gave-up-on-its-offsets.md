# librdkafka gave up on its group's offsets

**Found by** an independent test of clients. Release 0.3.0 has it too.

**How it showed.** With two of the metadata group's voters dead, a Kafka group read nothing after a rebalance. librdkafka still read nothing a minute after they were back.

**Causes.** `OffsetFetch` asked the metadata group whether each topic had been made again. And librdkafka never repeats an `OffsetFetch` that is answered with `COORDINATOR_NOT_AVAILABLE`, which any coordinator that is out of reach for 8 s brought about.

**Fix.** An open partition's word is enough, as for a new native reader. librdkafka gets `COORDINATOR_LOAD_IN_PROGRESS`, which it retries. Other clients keep the first error, which has them look for another node.

**Cost.** Two calls for each topic, in place of one. librdkafka goes on asking a node that is cut off, until that closes its port.

**Tests.** Both of `test_fetching_offsets.py` fail without the fix.
