# A cluster was healthy before its partitions had rolled to fewer replicas

**Found by** the simulator's random search, with `--exactly-once` and seed 9310949.

**How it showed.** A stream went from five replicas to three, on three machines. `status` said healthy, one machine was wiped, and a partition lost its majority for good.

**Cause.** One machine had three of the five replicas, and no placement of five was better. Three would have been spread over all the machines, but the partition had yet to roll. `status` minded only too few replicas.

**Fix.** An open partition with more replicas than its stream wants is a problem too.

**Cost.** After the count is lowered, the cluster is not healthy until those partitions have rolled. That was already so after it was raised.

**Test.** `a_cluster_is_not_healthy_while_a_partition_has_more_replicas_than_its_stream_wants`.
