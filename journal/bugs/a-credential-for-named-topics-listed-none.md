# A credential for named topics was told that there are none

Listing streams needs a right on `'*'`. Metadata has no place for an error, so the gateway turned that refusal into an empty list.
A consumer of a pattern then matched nothing, and said nothing.

| option | outcome |
|---|---|
| Let `ListStreams` give a part | Not built. `stream list` and Kinesis's `ListStreams` refuse such a caller today, which is an honest answer that scripts may rely on |
| Have the gateway list with the node's rights, and filter | Not built. The gateway must never know more than its caller could |
| **A request of its own, `ListUsableStreams`** | Chosen. The node's gate fills in the caller's streams, as it does for Kafka's groups |

The case `a consumer's list` compares the answer with that of a Kafka which has the same rights as ACLs.
The comparison found one more of the kind: `OffsetFetch` for a forbidden topic said "no offset", on which a consumer starts afresh. It is now refused.
