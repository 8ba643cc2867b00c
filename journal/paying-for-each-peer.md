# Replication that pays for each peer

## The problem

`day.toml` saved 25,000 records a server CPU-second, and the aim was 60,000. A partition's replica cost 52 µs in each batch interval, of which the Raft library was a tenth.
**The aim is missed.** Replication is now about 6% of the nodes' time, and over half of the rest is the kernel's work for clients' sockets.

Times here are from a 32-core virtual machine that had two or three times more work than cores. Like runs differed by 15%, so we went by counts in the simulator and by shares of profiles.
*A sixth* is three nodes with 64 partitions, 80 clients, 240 readers and 40,000 records a second.

## The two clocks

The loop read the wall clock again after its sockets, but kept the old monotonic time. Intervals take their phase from the difference, so there were 22% more entries than intervals.
It now reads both. A thread can still be held up between the two readings, so the wall clock goes first, and a reading that is behind is believed only if it lasts.
With the simulator's clocks up to 6 ms apart, 100 intervals made 146 entries without that rule, and 101 to 106 with it.

## Counting

[`costs.rs`](../crates/sim/tests/costs.rs) runs real nodes in the simulator under a counting allocator. The figures are for all nodes together.

| allocations; allocated bytes | one more record of 200 bytes | one more entry |
|---|---|---|
| at first | 0.60; 2,750 | 72; 33,600 |
| with steady replicas and blocks as slices, below | 0.27; 1,860 | 55; 31,400 |
| also with packed blocks, one write to the disk, bundles of relayed writes, and no list of committed entries | 0.04; 850 | 30; 10,700 |

There was already one envelope for each peer and one log write for each turn. A link carries 3.6 packets in an interval, with 6 partitions or with 18.

## Steady replicas

A replica was advanced in full for each append, sync, ack and timer: about six times an interval on a leader. Each time it consulted the map, its peers' health, its reshard and its queue, all of which had left the processor's cache.

- A group that has had only entries, syncs and acks is *steady*. If its replica has no requests and no reshard either, it only carries on: it writes, sends, applies and acknowledges. A full advance makes the same calls, so there is still one path.
- The library's `Ready` cloned each entry twice and made half a dozen lists. The group now takes entries and messages from the library directly. The library still makes a list for each append.
- A busy group's heartbeat timer is put off while its followers ack, and no longer wakes the loop.

In a sixth's profile, the library, the group and the node's scheduling of replicas then took 7.6%, which is 9 µs for a replica and interval. The log took 4.5%. The tables of producers, which grow with the records, took most of another 7.6%.
Run side by side with the old build on the same cores, the new one saved 2 to 3% more records a CPU-second in three runs. Only the old one had link-time optimisation, and the new one sent every commit notice, so that is a lower bound.

## Commit notices

Followers serve readers, so they must learn of a commit at once.

| | result |
|---|---|
| a notice to every follower, with the acks | no more packets in a busy cluster. But a starved one failed `a_cluster_recovers_from_a_short_flood_by_many_gateways` on 3 seeds of 30, against none before |
| **a notice only to a follower that has asked, for its next 256 entries** | none of 30 fail. A stream without readers pays nothing |
| a follower infers the commit from its own sync and the leader's | not built. The leader must still say that it has synced, a model measured no gain, and it is safe only with three voters |

Notices wait with the acks until two fifths of the interval. We tried a sleep of 0.5 ms after that, to take several leaders' notices in one turn. Readers got 1.23 packets an interval either way.

## Blocks as slices

A block of under 16 KiB was copied twice for each follower. From 2 KiB on it is now one more slice in the same `writev`.
The rest of a node's large frame is read straight into a buffer of its own, and a block that is three quarters of its frame keeps that buffer. With TLS it is copied there once.

A smaller block is copied once on arrival. We had meant to share every frame, but a quiet partition's small entry would then hold 64 KiB, which no limit counts.
The frame's checksum still covers blocks. CRC-32C was 0.4% of the profile, and a follower that does not unpack a block checks nothing else.

One run of `bulk-16.toml` at 100,000 records a second had 84,000 records a CPU-second with this and steady replicas, against 73,000.
Three runs side by side at half that rate did not confirm it: 0, -5 and +5%, against the old build with link-time optimisation.

## Where the time goes now

Nine nodes with the day's clients and readers, 96 partitions and 100,000 records a second:

| | share |
|---|---|
| the kernel, sending to clients | 29% |
| the kernel, reading. Half of that is bare ACKs | 7% |
| the kernel, sending to peers | 6% |
| sleeping and waking | 8% |
| the shell's table of connections, and the writer threads | 7% |
| Raft, the log and the scheduling of replicas | 6% |
| tables of producers | 4% |

Sends to clients alone took 1.4 cores, and 60,000 records a CPU-second allows 1.7 for everything. So only fewer sends can reach the aim.

## Neighbours on the same nodes

A reader whose range spans two partitions gets a packet from each one's node. Placement now excuses 8% of a node's load for each neighbour that it holds, and 16% of its leaderships if it leads one.
A partition that is heavier than that goes by load alone, so a hot one's children still part.

| | by load alone | with neighbours |
|---|---|---|
| the controller's model of the day: replicas whose node has the next partition too | 41 to 53% | 84 to 93% |
| the same: the busiest node, over the mean | 1.01 to 1.04 | 1.02 to 1.05 |
| the simulator, 6 nodes and 96 partitions: packets in an interval, to a reader of two | 1.73 | 1.23 |
| the same: packets between nodes | 88 | 80 |

The first version gave 1.55, because a new stream's nodes have no load to excuse yet. It now counts the partitions that are still to be placed.
Real runs of that first version had 14,700, 15,900 and 14,300 records a CPU-second against 15,200 three times, which shows nothing either way. We have no timing of the second.

The cost is that a hot range which spans a few partitions of a stream without autoscaling now falls on fewer nodes.

`a_new_controller_carries_on_without_a_jolt` then failed. Its stream was left with a partition just over the line for a split, which the old controller also splits if it stays.
The test now waits until there is none, still allows the new controller no reshard, and plays three seeds instead of one.

## TLS and large sends

The loop used to encrypt everything, and itself sent whatever was large or in pieces. A writer thread is now lent a client's whole outbox, and shares its TLS session.
We did not move the socket to the thread, since a producer would then go unread while a writer was short of a core, and miss its interval.

With TLS and 40 readers of 30,000 records a second, the loop's share of the nodes' time went from 75, 82 and 77% to 70, 71 and 72%. The four cores were full, so the totals say nothing.
A turn with less than 512 KiB of work still sends by itself. So do links between nodes, and all decryption is on the loop.

## What it costs elsewhere

These are side by side with the old build, which alone has link-time optimisation. The later build also has packed blocks, one write to the disk, and readers at followers. [Like for like](small-writes-after-packing.md), its losses are smaller.

| three runs each | steady replicas and slices | the later build |
|---|---|---|
| a lone write's median ack, of about 2.5 ms | +0.4, 0.0 and 0.0 ms | +0.3, +0.5 and +0.2 ms |
| records a CPU-second, with eight records in an entry | +3, +2 and +3% | -5, -4 and -13% |

## What gained nothing

**A cache of small blocks in front of mimalloc** (`80fdf2e1`). The allocator was 10% of a sixth's profile, half of it one load from a cold free list. With a stack for each size on the loop's thread, and a count that is not atomic, it was 4%.
But three runs side by side differed by +4, -3 and -1%. The misses had moved to the first use of each block. It was unsafe code for no gain, so it is out.
