# The audit trail is a stream, and a change waits for it

## The problem

A trial as a fleet's platform engineer deleted a topic, after another credential had been refused that. No node's log named either, or the topic, or a wrong password.
A trail must survive a node's loss, hold no secret, and be neither flooded nor forged by a caller.

## Where it lives

| option | | |
|---|---|---|
| Each node's log | Not enough | It dies with the node. It is kept as a second copy |
| A ring in the map, written by the change's own entry | Not built | It is atomic with the change, but every node and every catalogue carries it, so it must be short, and a tenant's changes would push an administrator's out. Groups' changes do not go through the map |
| A stream, written afterwards | Not built | A node that is killed just after it has answered takes the entry with it |
| A stream, and a change waits for it without limit | Not built | The forced seal of the trail's own partition would wait for that partition |
| **A stream, and a change waits up to 3 s** | Built | An entry is lost only if the trail is down for longer than a failover, and its node then dies with its log |

No stored format changed. Replication, repair, retention by age, archiving and restores come with the stream. It costs one partition, and two commits in each change.

Its replicas were first raised by each node's keeper, which looked every 30 s. A tester grew a cluster from one node, saw it healthy with one copy of the trail, and lost the trail with that node. Looking more often would only have shortened that time. The controller now raises the setting in the tick after the voters change, and the same rule keeps `status` from saying healthy until then.

## Who writes it

Every port's changes reach the gate as native calls, so that is the one place that records them, and a new call cannot be forgotten: its words are an exhaustive `match`.
The gate did not know a Kafka or Kinesis caller's address, since all of a credential's connections share one client. A gateway now sends an `Origin` frame before such a call. The gate believes it only
from a connection that has shown a *deputy's* secret, which comes from the cluster's key and which no credential's holder can work out.

Refusals are reported by each port instead. At the gate, one Kafka request can be several calls or none, and the gateways make calls that they expect to be refused.

## Ways to forge it that the first design had

- **A right on `'*'` passed any partition that the node had not heard of.** A caller could have guessed the id of the trail's next partition, and written there during a roll. Such a batch now waits for the map, as every other credential's already did.
- **Replies were matched by the caller's own call id.** A slow, harmless call under the same id would have given a deletion the outcome `failed`. A change now goes on under an id of the gate's.
- **Retries were told by a digest of the request,** which is not cryptographic. A collision would have passed a second change unrecorded. They are compared whole.

One is left. A caller that uses one nonce for two changes gets the first's answer for both, so the trail can say `done` of a change that it had the right to make, and did not. What is made is always recorded truly.

## Floods

Retention is by age, so no entry pushes another out, and only the rate needs a bound. Strangers, each credential's refusals and each credential's routine commits have separate budgets, so none hides another's.
At worst strangers add about 1,200 entries a minute to a node (computed). Changes are never only counted, so they are slowed instead.
