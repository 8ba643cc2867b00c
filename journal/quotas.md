# Quotas

Any credential could take all of a node's throughput. Now it can have [a quota](../docs/security.md#quotas). Apart from the tests, these choices were reasoned and not measured.

| question | choice | the other way |
|---|---|---|
| for the cluster, or for each node? | each node, as in Kafka | Nodes would have to tell each other their use, and agree on shares while some are cut off. |
| how is a native producer slowed? | it is told to pause, and its credit is cut | To leave its socket unread would hold its probes and calls too. To refuse alone has everything sent again, so that is kept for a debt of over 2 s. |
| how is a reader slowed? | its reads wait, and are charged by what is sent | To delay its credit charges for bytes that quiet partitions never send, and misses a reader of many short partitions, which lives on first credit. |
| where are Kafka's writes counted? | at the port, and again at the gate | The gate alone sees them too late: a client can have a thousand requests read by then. The port alone sees only compressed sizes. The longer debt counts, and the gate refuses nothing that the port has let in. |
| where is it stored? | in the credential, as a third state after valid and revoked | A new field at the end of the map would keep existing folders from opening. The first two states have the bytes of the old flag. |

A reader that waits for its quota gets empty pages, as one that waits for the object store does. Otherwise it would take the node for a slow one.
