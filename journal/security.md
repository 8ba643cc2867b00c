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

## Replacing certificates

| how a node learns of a new file | why, or why not |
|---|---|
| SIGHUP, or a request | Kubernetes changes a mounted secret and tells nobody, and a forgotten signal shows only when the old certificate expires |
| inotify | It loses a file that is renamed over, or reached through a link that is switched, and does not work on NFS |
| **reading it each second** | chosen: 2 KB, on a thread of its own, and compared with what is in use |

Key, certificate and authorities are in one file, so there is no moment when one is new and another old. Its last field is a quoted string, so no
part of it parses: a test tries every length. A certificate is checked as a peer would check it before it is used.

Listeners used to keep the TLS settings that they were started with. Now they ask the identity at each connection. The dashboard and the Kafka and Kinesis
services are clients of their own cluster, and would have been cut off by a new authority at their next dial. Their credentials now share the node's trust.

Certificates still do not expire unless asked to. An expiry would bound no theft, since the same file holds the cluster key, and it can stop a whole cluster at once.

## ring

rustls has deprecated its ring provider, for having no post-quantum key exchange. We kept it because earlier
measurements found that it builds fastest. We later moved TLS to aws-lc-rs, [for its handshakes](a-fleet-returns.md#handshakes).

## What TLS costs

The first half of `day.toml` at its full rate, from night to peak, on an idle machine. One run each, with no errors.

| | records a server CPU-second | delivery p99 on the ramp and at the peak | reshard wait p99 | reshard pause p50 |
|---|---|---|---|---|
| plain | 32,600 | 32 and 35 ms | 34 ms | 14 ms |
| TLS | 28,300 | 40 and 36 ms | 51 ms | 32 ms |

So TLS takes 15% more CPU, and its reshard wait just **misses** 50 ms. We take that for handshakes: a child is often on a node that its
readers have no connection to. Keeping a reader's idle connections for longer than 3 seconds is the first thing to try.

An earlier build, whose loop made every TLS send itself, took 1.8 times the CPU in three pairs of runs. That was a day squeezed into 30 seconds,
on a machine with a load average of 60 to 96, and its p99 reached seconds.

```sh
tidelog certs --dir certs --hosts 127.0.0.1
TIDELOG_CREDENTIALS=certs/admin.toml tidelog bench workloads/day.toml --node-flags '--identity certs/node-127.0.0.1.toml'
```

## What it all costs when it is not used

We built the program without the check of rights, TLS, the Kinesis and dashboard routes, and the counting of records and waits for the
metrics. These are alternating runs of [the day's peak](the-beat.md) on an idle machine.

| | records a server CPU-second | delivery p99 | the generator's CPU seconds |
|---|---|---|---|
| without them | 41,100, 41,000, 41,100 | 31, 32, 32 ms | 61.6, 61.8, 60.7 |
| as shipped | 40,500, 39,900, 39,800 | 33, 33, 34 ms | 62.4, 63.7, 64.8 |

The difference is 2.5%, and it is there in every pair. But the generator runs none of that code, and differs by as much. So we take it for
the order of the runs or the layout of the two programs. It is an upper bound, and not a proof of zero.
