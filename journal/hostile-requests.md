# No request may cost much more than its size

## The problem

An independent audit stopped a secured cluster with one unsigned request, and found four more doors with valid but narrow
credentials. Our fuzzers had passed, because they fed noise to decoders, or single frames to an open cluster, and looked
only for panics. Every finding but the first was a *well-formed* request, sent many times or with many items.

| attack | before | after |
|---|---|---|
| a query of 22,000 characters, unsigned | each node aborted | 400 |
| a revoked `admin.toml`, at a node that has just been added | issued itself a new administrator | refused |
| heartbeats that cut a group into many runs, and then walk them | another stream's writes waited 17 to 119 s (the audit's figures) | 0.04 s |
| 20,000 nested subscriptions, and one small record | 3,175 MB | 31 MB |
| 3,000 subscriptions that never read, and one record of 1 MB | 2,907 MB | 51 MB |
| one frame of empty batches for a partition that is gone | 1,204 MB | 154 MB |
| producer ids that collide | another stream's writes waited 1.9 s | 0.05 s |
| 140 keep-alive HTTP clients | `/healthz` timed out | answered |

## What was chosen

**Panics.** AWS's signer is written for a client's own requests, and unwraps. Limiting the query would have closed one
case. We spell out the canonical request ourselves, in ten lines, since we serve only `POST /`, and keep the library for the
keys. The JavaScript SDK needed that anyway: it signs `:authority`, which the library cannot name. And a panic on HTTP's
threads now ends only its connection. The node's own threads still abort, since they hold its state.

**Revocation.** Checking at the controller is too early: a revocation may be in the log and not yet applied. So the node
writes the caller's id into each change, and the map checks it as it applies the change. For reads and writes, a node says
"ask again" until its map is newer than its start. A restarted node waits only a second, because otherwise no write could
succeed while the metadata group is down. A new node waits for ever.

**Hashing.** Every `FastMap`, and the key table, use `foldhash`. Its key is fixed until the server asks for secret ones, as
with time and randomness. The other way round, random unless a simulation seeds it, is safer by default, but six test
harnesses would each have had to remember. SipHash would resist someone who studies a table's timing, which `foldhash`
does not promise. It costs several times as much for each record, and was not built.

**Subscriptions.** A push kept a map from each hash to its readers, which nested ranges make quadratic. A limit on
subscriptions would have had to be low. We index the push's records instead, so a reader costs what it is sent. Our first
fix left the second attack exactly as it was, at 2,906 MB: the readers that a push had passed over all queued for the disk,
and nothing looked at their connection again before each read.

**Groups.** Ranges must ascend, and are applied in one pass. That left short heartbeats with long answers. We first let
each member have one step in an entry and made its others wait. The simulator's slow-disk scenario failed at once: resent
heartbeats piled up faster than entries could take them. Now a later heartbeat replaces an earlier one, which the protocol
always allowed. Each stream also has an equal part of each entry, and a limit on its groups' memory.

**Long answers to short requests.** Routes, descriptions and status can be 100,000 times their request.

- *Limit calls in flight.* The gate would have to read the answers, and some never come.
- *Limit what each turn answers.* Turns are short, and the controller would still be sent everything.
- *A rate for each credential, in estimated bytes of answer.* Chosen. It is one token bucket in the gate, and clients
  already ask again when they are told "unavailable". It is a new threshold, since nothing else knows who is asking.

**Health checks.** Any limit on connections can be reached. So beyond it we still accept, answer health checks, say 503 to
the rest, and close the oldest of those first.

## The fuzzer

`crates/tidelog/tests/process/hostile` makes up frames by answering serde's questions, so it needs no list of requests. It
floods with many frames of one *shape*, under seven kinds of credential, over both ports.

Its first version ran 1,500 rounds and found nothing, which proved nothing: with four of the fixes taken out, it still
passed. A tally of the answers showed why. One early `DeleteStream` left the later attacks no stream, and a flood had one
shape, of which few get past every check. It now makes its streams again, tries 64 shapes in a flood, and fails unless
some attacks get as far as a commit, a page and an assignment. With the same four fixes out, one pass caught two, and
showed a third as 368 MB instead of 229. It missed the overlapping heartbeat, which needs a member that already owns hashes.
Kinds of frame had been found by chance, which gave heartbeats only a handful of shapes, so they are now enumerated.

It has since found one new bug, within the hour of `SubscribeToShard` being written. A read reserved memory for the bytes that it
asked for, but its last record may be 1 MiB whatever was asked, and a node went past 512 MiB in two seconds. `GetRecords`
with a small `Limit` had the same hole.

After that fix, two searches of 547 rounds each passed on a busy machine. The slowest write to the other stream took 1.9 s, and
the highest peak was 440 MiB of 512. That is close: each credential has its own memory for HTTP, and nothing limits their sum.
