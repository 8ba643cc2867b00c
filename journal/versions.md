# Versions: one number, which an operator raises

Version 4 is reached by [a migration at a stop of all nodes](migration.md) instead. `scripts/rolling-upgrade` is in `cec5bfce`.

## The problem

A node refused any other version of the protocol or the folder, and [every format is positional](wire-format.md). So any change of a format meant stopping the
cluster and losing its data. Rolling restarts had been tried only with one build on both sides.

## Options

None but the last was built.

| | why, or why not |
|---|---|
| Tagged fields, which old builds skip | Replicas that skip part of a log entry disagree. It would need the gate below anyway |
| Each link agrees on its own version | Enough for a message, and not for a log entry or a map, which are passed on and kept |
| The version rises by itself once all nodes speak it | The last node's restart would end the chance to roll back, just when the new build is least tried |
| **One version in the map, raised by an operator** (`22f1c00`) | As Kafka's `metadata.version` and CockroachDB's cluster version |

## The map alone is not enough

Each node registers the versions that it speaks, and the map refuses a switch that leaves one out. It checks that as it applies the change, since a registration may
overtake it. The controller also refuses while a node is down, as that is how a rollback looks half way.

That still leaves a node that goes back to the old build just as the switch commits. It may have links, and a map that lags. It could then be sent a new format, even by
a third node that has not heard of the switch either and only passes an entry on. Two phases, as in CockroachDB, would close that, with a state in between to recover from.
Instead **every envelope begins with its sender's version,** which costs a byte. The receiver takes it up before it reads on, or stops. The stopped node is no
worse than one that has crashed, and starts with the new build.

On disk the version is in the manifest, which is synced before the next write. A note in the write-ahead log would have been less code. But an old build must replay the
log to find a note, and it takes what it cannot decode for damage, and checkpoints over it.

## The first new format

A write that an entry node relays has a return address of 27 bytes, and so do its acks. On the direct path the link and the envelope say the same, so version 2 leaves it
out (`9594486`). These are network bytes for each saved byte, in alternating runs of 6 s on a busy machine, at 20,000 records a second from 500 clients:

| | version 1 | version 2 |
|---|---|---|
| `fleet-256` | 6.07, 6.08, 6.06 | 5.92, 5.92, 5.94 |
| `fleet-16` | 5.50, 5.51, 5.45 | 5.43, 5.44, 5.48 |

So it saves 2% of all traffic with many partitions, and nothing that these runs can show with few. We did not measure its effect on CPU. Writes through a relay keep the long form.

It also uncovered a fault elsewhere. In the scenario of a starved cluster, every gateway sometimes picks the same entry node. With shorter messages the other two no longer called
themselves overloaded, so the full one was quarantined and its leaders moved: in 5 seeds of 600, against none before. We first wanted to excuse that in the test, and a second reader
rightly refused. The busiest node is now left alone if it is overloaded and the others' loops have no room for its work.

## Safe to stop

The old advice was to wait until the cluster is healthy. That asks too much, since a large cluster is seldom healthy everywhere, and too little, since it does not notice a
follower that is behind. Leaders now report those. The answer rests only on reports that arrived after the question, or a node that died a moment before would count. So
it takes up to one report interval to say yes, and two to say no.

## A real upgrade

`scripts/rolling-upgrade` takes every node to the new build, back, and forward again, raises the version, and sees the old build refuse. Meanwhile the *old* build's clients
write 30,000 records a second, with a split or a merge each second, and check every one.

| builds | nodes | load average | errors | longest stall | longest ack | longest delivery | generator's own lag, p99 |
|---|---|---|---|---|---|---|---|
| `22f1c00`, and that with version 2 | 6 | about 75 | 0 | 138 ms | 540 ms | 640 ms | 21 ms |
| | 6 | about 25 | 0 | 47 ms | 313 ms | 316 ms | 3 ms |
| | 3 | about 25 | 0 | 36 ms | 305 ms | 448 ms | 2 ms |
| just before and after version 2 was added | 6 | about 160 | 0 | 236 ms | 699 ms | 696 ms | 47 ms |
| | 6 | about 150 | 0 | **2,811 ms** | 2,965 ms | 3,021 ms | 1,761 ms |
| `3d910d6` and `5f197c8`, the same as merged | 6 | about 55 | 0 | 628 ms | 878 ms | 816 ms | 43 ms |
| | 6 | about 35 | 0 | 60 ms | 325 ms | 317 ms | 2 ms |
| | 6 | about 35 | 0 | 78 ms | 373 ms | 361 ms | 5 ms |

None of these had an idle machine. One failed the limit of a second, on a machine that had five times more work than cores. The map gained a field soon after `22f1c00`, so version 1 is as the
golden files first had it, and the script's default is the commit before version 2.

A stopping node had handed over its leaders within 1 to 4 ms. It does not hand over its clients, or wait for what it is relaying. The waits of about 300 ms fit a producer that
hears nothing for 250 ms and then probes. Draining connections first would need a new timer and a message that old clients lack, and the limit is a second, so we left it.
Kafka's and Kinesis's clients were not part of these runs. In the run that failed, the load generator was itself 1.8 s late, so it shows only that the machine was full.

## Kafka's clients did stall

The audit's rolling upgrade once had a write of 4.0 s, and had kept no record. We first blamed the machine's load. In eight more runs, no native write waited over 0.5 s. All the long
waits were librdkafka's, up to 4.6 s. Its debug log showed three causes.

1. A stopping node hung up on Kafka's clients first. They asked another node who leads within 3 ms, before that had seen anything, and were sent back. librdkafka asks again only once a second.
2. When one answer drops a broker and moves its partitions, librdkafka may forget their new leader, and loses up to another second.
3. If the node is back before librdkafka has been told that it left, it keeps its reconnect backoff for that broker. That doubles with each dial, up to 10 s, unless there has been none for
   10 s. The audit restarts each node every 8 s, sometimes at once. The wait of 4.6 s followed such a restart, and probably the one of 4.0 s did too.

Four producers on their default timeouts wrote to five nodes, which were stopped in turn, for 0, 1 or 3 s. The machine was busy.

| | restarts | with a wait over 1 s | longest wait |
|---|---|---|---|
| hang up at once | 40 | 16 | 1.94 s |
| **close the node's own connections, and Kafka's 50 ms later** | 40 | 1 | 1.02 s |
| that, and list a failed broker for 1.5 s while its slots move (`5d9e795`) | 20 | 10 | 7.99 s |

The second row removes the first cause and, for a node that is stopped and not killed, the third. The last row was meant for the second cause. It made the third far worse, since dropping
a broker is what resets its backoff. So **the limit of a second can still be missed by about a tenth** for librdkafka.
With the fix in both builds, the longest writes of two more runs of the audit's scenario took 0.95 and 1.12 s.

The 50 ms is a new wait, though not a new constant. Nothing tells a node that its peers have seen its connections close. Telling them beforehand would need a new message, and a cluster version.

## Golden files

Sample values of every variant would have to be written by hand, and the next variant forgotten. So a deserializer notes the questions that serde asks, and takes each variant in
turn. `serde-reflection` does that too, but knows types by their bare names, and we have several `Result`s and two `Membership`s. What is encoded by hand has sample bytes. Each line says which
version brought it in, and `scripts/golden` adds lines only along with a new version.

They do not see a field whose *meaning* changes, a new variant that is used before its version, or a value that is encoded separately and not listed in a `golden.rs`. The few
unnamed tuples and the Kinesis API's iterators are of that last kind. Only a run of `scripts/rolling-upgrade` puts two real builds together: in the simulator, an old build is this
one with a lower limit.
