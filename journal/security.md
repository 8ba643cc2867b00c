# Security

We need TLS, nodes that no client can pass for, and rights on each stream that can be revoked. A Kinesis client signs its
requests with SigV4, which the server can check only if it knows the secret. And none of it may cost anything when off.

## Where secrets live

| option | why not |
|---|---|
| hashes of secrets in the map | SigV4 cannot be checked against a hash |
| secrets in the map | every data folder and backup would hold them all |
| a certificate for each client | no use for SigV4, and the authority would have to be at hand |
| **a secret is an HMAC of its id, under a key in each node's identity file** | chosen |

The map holds ids and rights only. Our first sketch let an administrator ask for any id's secret. Then revoking that
administrator would not have been enough. Now an id is the hash of a ticket that only its creator ever had.

## Where rights are checked

In a gate between the sockets and the node, so that the node and the simulator know nothing of them. With security off
the gate costs one look-up in an empty table for each frame. With it on, a client's frame is decoded twice.

A node's map may be behind. Where it does not know a credential, a stream or a partition, the gate says "ask again".
Rights never change, so a refusal is final for a record too: no earlier attempt can have been stored. Revocation closes
the connection instead of refusing, since records in doubt would otherwise get a wrong answer.

The gate first ended in "anything else needs an administrator". Within minutes a new request fell into that, and a
producer could not ask for its key's last number. Now the compiler demands a rule for each new kind of request.

## One name for all nodes

Nodes and clients check that a certificate is from the cluster's authority, not which host it names. All nodes are
trusted alike and relay for each other, so telling them apart would protect nothing. It would break behind a proxy.

## ring

rustls has deprecated its ring provider, for having no post-quantum key exchange. We kept it because earlier
measurements found that it builds fastest. We did not try aws-lc-rs.

## What TLS costs

`day.toml` at `--rate-scale 0.1 --set 'phase.*.seconds=6'`, on nine nodes, in alternating runs. The shared machine's load
average was 60 to 96 on 32 cores. No run had errors, and none met the workload's times.

| | server CPU seconds | delivery p50, ms | delivery p99, ms | members expelled |
|---|---|---|---|---|
| plain | 86, 55, 80 | 11, 141, 21 | 150, 877, 166 | 0, 0, 0 |
| TLS | 130, 146, 135 | 51, 16, 29 | 4,751, 322, 2,245 | 11, 0, 0 |

So about 1.8 times the CPU here, and a much worse tail. This day is squeezed into 30 seconds, so its 2,000 readers change
nodes far more often than in the real one, and each change is a handshake. We did not profile it, and have not measured
the whole day or an idle machine. Keeping a reader's idle connections for longer than 3 seconds is the first thing to try.
