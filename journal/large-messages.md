# A map of any size: fragments, below both Raft and the map

## The problem

An outside review brought the map to 131 MiB and wiped a node. It never rejoined, and said why only at debug level: the map, and the metadata group's snapshot,
each travelled as one frame, and a frame may have 128 MiB. Without an object store that is 900,000 sealed partitions.

The limit was not the first thing to break. A peer counts as heard when a whole frame arrives, so any frame that takes over 700 ms makes its sender look dead, and at
1.5 s the connection is closed and all begins again. In the simulator a map of 2 MB never crossed a link of 4 Mbit/s. And each repeated request, two a second, had the
whole map encoded again.

## Options

Only the last was built.

| | |
|---|---|
| Raise the limit | The silence remains, and votes and acks wait behind the map. |
| Page the map by partition id | It changes between pages, and the snapshots of the metadata group and of the coordinator shards would each need something else. |
| Cut the frame up, and queue every piece at once | The sender is heard, but its link is over its budget, so other messages are dropped until the map has gone. A lost connection starts it again. |
| **Acknowledged fragments, for any message that is a map or a snapshot** | One mechanism of under 200 lines, and neither Raft nor the map knows of it. |

[Four fragments](../crates/node/src/transport/fragments.rs) of 128 KiB are in flight at a time, so nothing else waits behind more than half a megabyte, and the rate is
512 KiB a round trip. A transfer carries on from its last ack after a lost connection, and ends when either side restarts. While it lasts the receiver does not ask again,
and the leader does not make another snapshot. One that makes no progress for 30 s is given up with a warning. Closing another node's connection for a bad frame is now a warning too.

## Measured

With the review's 131 MiB, the wiped voter was sent both the map and the snapshot, and the cluster was healthy after 4 s. That was one run of an unoptimized build on
a busy machine. Each node's memory peaked at about 1.1 GB. [Two scenarios](../crates/sim/tests/scenarios/large_map.rs) fail if the fragments are made as large as a frame, and the
random search draws their size from 512 bytes up.

## What is left

The map is still encoded and decoded in one go, on the node's one thread, and both sides hold an encoded copy that `--memory` does not count. A snapshot on disk is limited to 4 GiB,
which is about 25 million partitions. The remedy for all of these is the object store, with which the map does not grow.
