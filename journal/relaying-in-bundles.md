# Writes are relayed in bundles

## The problem

Two thirds of all records go from their entry node to a leader in another zone, and those bytes are most of what is left of the bill once blocks are compressed. By their formats, the relay and its acks took about 0.85 bytes for each saved byte. The budget for readings leaves them 0.35.

One partition's share of an interval is a record or two on `day.toml`, which no codec shrinks. And a gateway's batch carried about 50 bytes beside its key and value, with 13 more in its ack. Most were random: the producer's id, the hash and the stream's id.

## The design

1. **A link gathers writes into a [bundle](../crates/node/src/transport/bundle/mod.rs)** as they pass from its lanes to its outbox. So lanes stay fair, a full link still refuses writes, and its pace counts the bytes that are really sent. Relays and forwarded writes take the same way.
2. **A bundle has two columns.** Only records are compressed, only between zones, and only while sampling finds that they shrink.
3. **Hashes are left out** when they are the XXH3 of the key. The leader hashed every key anyway, to check it.
4. **A pool's producers share all but 16 bits of their ids,** and a bundle spells out each pool once.
5. **An ack leaves out its offset** when that follows from the ack before.
6. **A pool compresses its frames only if its entry node is in another zone.**
7. **Nothing that a node is sent unpacks to more than 16 times its size.** The sender [pads](../crates/protocol/src/compression/padded.rs) it if need be. A limit on each frame is not enough, since one read of 16 KiB can hold a hundred frames of 4 MiB. The read budget counts clients' frames unpacked, and proposals go to admission once 4 MiB wait.
8. **Buffers are paid for by the peer.** An entry node carves its partitions' buffers from a slab, a bundle's writes are slices of one buffer, and up to five acks lie inside their message. Writes that have to wait are copied out, or 200 bytes could keep 64 KiB that no limit counts.
9. **A pool that is owed more acks gets one frame in an interval.** Acks straddle the middle of the interval, so nearly every busy pool got two. A client that is owed nothing more, or must act, is still answered early.

## What each gains by itself

One build with switches, and one run of 5 s each, with no readers. Three nodes in three zones took 190,000 readings a second from 126 pools. That is about the real peak's load on each node.

The machine's load average was 170 to 200, and the counters are read once a second, so the figures are good to about 0.05. **Processor time could not be measured:** equal work varied from 85,000 to 103,000 records a CPU-second, in no order.

| | across zones, bytes a saved byte | on all links |
|---|---|---|
| no bundles | 1.70 | 2.92 |
| columns alone | 1.67 | 2.89 |
| and no hashes | 1.64 | 2.86 |
| and shared ids | 1.59 | 2.81 |
| columns and zstd alone | 1.18 | 2.41 |
| **all** | **1.16** | 2.39 |
| all, with every pool made to compress | 1.10 | 1.59 |

Nine nodes with the day's rate for each partition, at 57,000 records a second:

| across zones | no bundles | without zstd | all |
|---|---|---|---|
| readings | 1.97 | the run fell 35 s behind | **1.52** |
| random values | 3.22 | 3.17 | 3.20 |

A bundle there has a fifth of the records that it has at the day's peak. In so short a run most producers are also new to their partitions, which makes entries larger.
Six later runs of random values, on a calmer machine, gave **3.27 to 3.32, where the budget is 3.1.** The whole day was not run.

On that load, one frame of acks in an interval cut TCP segments from 649,000 to 620,000, and from 627,000 to 526,000. The median ack went from 18.8 to 21.5 ms, and from 21.9 to 28.7.
Also reading clients only once in an interval showed no gain, at 615,000 and 622,000.

`sim/tests/costs.rs` counts 0.04 allocations and 860 allocated bytes for one more record. It counted 0.6 and 2,750 before this work and that on blocks, the log and replication, which we did not measure apart.

## What we chose against

These were reasoned, and not built.

- **Compressing whole envelopes.** They also hold blocks, which are compressed already, and the random fields would stay.
- **Gathering in the batcher.** That was the first plan. A bundle would then have one lane, and a light partition would wait behind a flooded one.
- **A dictionary of pools for each link.** It would save about 12 bytes a record on `day.toml`, or 0.04 across zones. But a bundle would depend on earlier ones, and a wrong id drops a record as a repeat.
- **Compressing within a zone.** The last row shows what it gives where links fill first. It costs the entry node an unpacking, and saves no money.
- **One list of acks for each peer.** They already share an envelope, and a list would save one byte for each partition.

## What is left

- A leader still routes and queues each entry node's writes for each partition. The profile is flat, with no part of that above 1%. Sends to clients and reads from them are over a third.
- Clients are still read twice in an interval. The second read lets a redirected record catch the next interval, so it can go only once routes are pushed at the seal.
- A topic's hashes, and MD5's, cross as they are.
