# A node gave an earliest offset from before a cut

**Found by** an independent record of clients' requests, once. It was then repeated by cutting a node off: in six cuts of six it gave the old earliest offset until it hung up on its clients, for up to 0.8 s.

**Cause.** Only the map had the cuts of `DeleteRecords`, and each gateway answered from its own copy.

| option | why not |
|---|---|
| Read the map afresh for each `ListOffsets` | Consumers could not start while the metadata group is down |
| Have the leader answer from its own map | A partition's majority can be cut off together, and a new leader's map can be older than the last one's |
| Answer the deletion once every node has heard | One dead node would stop Kafka Streams from trimming |
| The gateway sends the cut to the partition | It takes a new request with its own right, and cuts from before, or from a restored catalogue, would never get there |
| **The leader copies cuts from its map into its log, and the gateway waits until it gives them back** | Chosen |

**Fix.** Each slot keeps its start in the replicated table, which children and heirs inherit, and a confirmed leader gives it with the slot's end. A gateway takes the higher of that and its own map's, [in one place](../../crates/kafka/src/fetch/starts.rs).

**Cost.** `DeleteRecords` takes one more entry in each partition that it cuts, and about one more round of questions. A leader looks through its slots' starts once for each map that it sees.

**Left.** A fetch is answered without its slot's end if the leader is slow, and then goes by its node's map and the last end that it had. So does a native reader that starts at the earliest record.

**Tests.** `a_leader_whose_map_is_old_gives_a_slots_start`, and `test_a_node_that_wakes_gives_no_earliest_offset_from_before_a_purge` with a pause that is too short to be noticed.
