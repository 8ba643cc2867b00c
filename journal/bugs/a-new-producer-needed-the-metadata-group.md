# A new idempotent producer needed the metadata group

**Found by** a review of bfbccf96. With two of three voters down, a producer that started saved nothing in 40 s, in a partition that had its majority.

**Cause.** Each id came from the metadata group, and none was kept, since a topic that is made again takes an older id for one that it may have forgotten.

**Fix.** A node keeps [65,535 spares](../../crates/client/src/producer_ids.rs) for each credential that may write, and renews them hourly while clients ask it for metadata.
It gives one only when the group has not answered for 3 s, so nothing changes otherwise. Its producer is then like one that was already running.
A random id was rejected: slots tell whom they may have forgotten by ids that only rise.

**Test.** `a_producer_gets_an_id_of_its_own_without_the_metadata_group`.

**Cost.** An entry in the metadata log for each such node and credential, each hour. A producer that starts in an outage waits 3 s.

## It came back now and then

The same check still failed in whole runs under load, and passed alone. That suggested a request for spares that had timed out. Ten copies at once on three cores, with librdkafka's protocol log, gave one failure, and showed otherwise.
Of five live nodes, four had answered Metadata before the fault. The producer asked the fifth for its id, and asked it again every 8.5 s. So it was chance, and which nodes a client asks.

| option | verdict |
|---|---|
| Fetch spares at any request | A node that no client has dialled still has none |
| Hang up, so that the client tries another node | It may come straight back, and its other requests would be lost |
| **Each node fetches a reserve once it has joined, and every hour** | Chosen |

A node has no credential of its own, so in a secured cluster it asks as any that may write. Each credential keeps its own spares too, and uses those first, so one cannot use up another's. A caller that is refused an id gets no spare.
A failed fetch is now tried again after half a second, and not 30 s. The cost is an entry in the metadata log for each node with a Kafka port, each hour.
`test_a_node_that_has_had_no_client_gives_ids_to_writers` shows it, with and without security.

## What is left

A node has no spares if it has started since the outage began, or has given them all, or they are twelve hours old. Spares on its disk would cover the first, but a disk that goes back in time would give an id twice.
The producer then waits, with an error that it retries, until it asks a node that has some or the group is back. `known_issue_a_producer_gets_no_id_without_the_metadata_group_or_spares` shows it.
