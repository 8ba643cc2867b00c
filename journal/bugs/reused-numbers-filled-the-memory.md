# Reused numbers filled every replica's memory

**Seen.** A review of bfbccf96 had 450,000 producer ids each send ten records under one sequence number. At a `--memory` of 256 MiB the nodes held 400, and 355 after a restart.

**Cause.** A row sets up to 64 batches aside, and notes up to 256 requests. A full node refused only new rows, so old ones grew without a check.

**Fix.** A full node also refuses a batch that would make its row larger, once the partition's rows have grown by a quarter. A batch that is stored already is told only that the leader is busy. Nothing is forgotten early, since that could double a batch.

**Tests.** `rows_stop_growing_on_a_full_node_but_go_on_in_order`.

**Cost.** In such a partition, KafkaJS after a failed request and Java on a new connection wait for memory, as new producers do.
