# One starved machine

[Twelve machines](twelve-machines.md#the-fifth-questions) fell to half their offered rate when one got half of its processor time. The other loops were 50 to 67% busy.

**The cause is the pools' buffers, and no window can cure it.** A pool writes to every leader. Its buffer fills with the records of the slowest, and from then on it takes a new record only when that leader has saved one.
So the cluster goes at that node's pace, which is less than it carried before. Only moving the leads ends that. The changes here put it off, and remove the waste.

All figures are from the simulator, on one seed each, unless they say otherwise. The cause has not been confirmed on real machines.

## The model

[`starved_machine.rs`](../crates/sim/tests/scenarios/starved_machine.rs) has twelve nodes in three zones, 36 pools, narrow readers, and uneven keys with a `key_seq`. Loops are 70 to 85% busy.
Our first version showed nothing: quarantine took the leads within 3 s, and the longest wait was 1.9 s. Three things were missing.

- **The other hosts withhold time too.** Their nodes then call themselves overloaded now and then. When over a third do, the controller accuses nobody.
- **The benchmark's buffers are small.** It shares 2 GiB among 500 pools, so each has 2 s of its records, where the default is 32 MiB. The window was a sixth of that: 0.32 s.
- **Time.** We had looked only at the first seconds.

With quarantine off, buffers of 1 s, and one node two and a half times as slow:

| seconds after | saved a second, of 4,000 | the other loops |
|---|---|---|
| 3 to 13 | 3,400 to 3,700 | 60 to 95% |
| 19 to 35 | 1,800 to 3,200 | mostly 30 to 70% |

## The suspects

| | |
|---|---|
| the pool's buffer | The cause |
| the pool's one window | It brings the collapse forward. Eleven leaders' ample grants outweigh the cuts of one, so the slow leader's queue grows until it is the whole window |
| probes | The slow leader saved 500 records a second, while pools sent about 900 probes. Pools also left sound entry nodes for its sake, and probed everything again |
| the slow node as an entry node | It hears its peers first, so its own pools got 30 of their 440 batches a second. Theirs are the longest waits. Nothing here changes that |
| slow commits that pass for a queue | Real, and smaller than we had thought: see below |
| an entry node's budget | Not the cause here: next to nothing was refused |
| the interval; relays | Not tested. The model's interval is fixed |

## What we changed

**An entry node [waits longer](../crates/node/src/batching/owed.rs) for a leader whose loop is full,** as it did for one that cuts credit. Commits there take over the 0.7 s after which an ack was overdue.
At first a full entry node did so for every leader, since it marks all acks alike. `a_shortage_after_a_lost_zone_is_shared` then failed on two seeds of seven, where it fails on one of five without. So only a node with time waits.

**A window that is used may [grow](../crates/client/src/machine/pool/flow.rs) to half of a small buffer,** up to 4 MiB. With the default buffer nothing changes.

**A node asks for less only if its loop is [full](../crates/node/src/health/load.rs):** 85% busy, or with a turn of 200 ms. Before, any turn of 50 ms did, and a host's pause makes those.
Without the rule for long turns, a death in a cluster that is offered six times its capacity held a write for over 5 s on about one seed in five. With it that is one of 24, and it was none of 24 before any change. Averaging over 120 ms or 250 made no difference.

One node is 2.8 times as slow and keeps its leads, at 8,000 records a second. All rows but the first have the rule for full loops, the first change in its earlier form, and slow acks in frames of their own.

| after 28 s | probes | dials | the backlog | the 85th percentile of waits |
|---|---|---|---|---|
| before | 25,200 | 77 | 21,000 | seconds, from 12 s on |
| the entry node waits | 16,600, of which 2,000 in the first 12 s | 78 | 21,700 | seconds, from 18 s on |
| and the window grows | 13,500, of which 1,100 | 96 | 16,300 | 70 to 380 ms |
| and a second window, which we removed | 1,800, of which 540 | 3 | 16,600 | 60 to 66 ms |

In the first 14 s, at two and a half times, the entry node's patience took the probes from 13,200 to 1,200. **It saved no more records for that.** The simulator charges little for a probe.

Every host withholds a third of the time, and syncs take 100 ms, so commits take 350 ms while loops have time to spare.

| after 6 s, with records of 1 and 4 kB | the longest wait, s | the backlog |
|---|---|---|
| before | 1.6, 1.9 and growing | 5,500, 7,400 |
| only full loops cut | 1.6, 1.6 and growing | 5,400, 5,600 |
| only the window grows | 1.4, 0.9 | 3,200, 3,200 |
| both | 0.8, 0.9 | 3,200, 3,200 |

So the window's limit mattered more than the cuts. The rule for full loops may gain more on real nodes, where one frame has every leader's acks and takes the least of their grants. That is not measured.
A pool still takes slow commits for a queue if the loop is full.

## A second window, which is not in the product

`6fdb5b00` gave each pool a second line and window, for the partitions whose acks cut credit. The entry node kept such acks in frames of their own. It is the best of the table above at sparing the other leaders' writes.
It was ready too late for a change of its size in this release, and `2f436afc` removed it. So it has not lost, and is unproven.

| step | outcome |
|---|---|
| A window for each partition | Not built. Twenty slow partitions in each of 500 pools would be spared about 2 s of queue |
| Any partition that cuts credit moves, and the new window begins as a copy | When all leaders were slow, the longest wait rose from 2.1 s to 3.1. Two overload scenarios failed |
| The credit moves with the partition | We forgot the queues that their ack empties. With those too, a lost zone's longest wait rose from under 10 s to 14 or 15, probably as each roll's children began with the emptied window |
| **It is used only while two acks in three are ample** | 203 of 204 scenarios of flow control passed. On thin links a light writer waited 5.03 s, which we did not trace |

The table's row is of the second step. Even that only buys the time until the buffer is full.

## What is left

- A lost zone's backlog. With loops 95 to 100% busy the model saved 7,600 to 8,100 of 8,000, with these changes or without, and the longest wait was about 2 s. There windows do not cause it.
- A backlog does not make records cheaper. A batch is one producer's, and it seldom has two records for a partition.
- Six real nodes of the earlier build showed only the onset, in one run on a busy machine. One shared its core with fourteen busy loops, and its commits took 578 ms. The cluster then saved 47,000 of 90,000 a second, with the other loops 27 to 34% busy.
  A second later quarantine had taken its leads. These changes have not been timed on real processes.
