# Credit, and one fair queue

## The problem

Senders guessed, and receivers refused. A leader whose disk was behind answered `Busy`, every later batch of that producer was then out of order, and all were probed for and sent again.
In the simulator, a thousand gateways that flooded narrow disks for ten seconds met 36,000 refusals and sent 105,000 probes, for 10,000 saved records.
Light callers needed an exception at each queue, and there were three fair queues, each written differently.

## The design

[The architecture](../docs/internals/flow-control.md#flow-control) has the rules. These are the reasons.

- **Credit is a ratio.** An ack renews `3T / (2T + q)` of the bytes that it settles, where `q` is the time queued and `T` the target. The pool adds 2 KiB in each round trip, as FAST TCP does, so pools that see one queue come to equal windows.
  It takes the place of the byte that said "overloaded".
- **The queue's length matters little once it is fair.** A light caller passes it anyway. So a leader keeps what it is given, as long as it has the memory, and credit has only to stop it growing.
- **A stamp for each item, in one tree.** The first item is served, and the last is shed, which is always the greediest caller's newest. Deficit round robin would need a search for that caller.

## Designs that we reasoned about, and did not build

| | why not |
|---|---|
| leaders grant bytes to entry nodes, and those to connections | The entry node would need a second fair queue, and state for each pair. Credit that is lost with a message or a leader must be timed out. |
| one window that a node works out for all its connections, as in RCP | A connection's window covers many leaders, and none knows how many. To search for the number takes fourteen halvings, during which the first backlog hides their effect. |
| a small first window | After a death, the writes for the lost node would fill it within milliseconds, and hold up those for sound partitions. A burst on slow syncs would take ten round trips. So a new pool keeps a sixth of its buffer, and a flood's onset is absorbed by the queues. |

## What each part gains by itself

[`goodput.rs`](../crates/sim/tests/scenarios/goodput.rs) offers three nodes their capacity, twice that, and ten times that. One seed each. A *light write* is on another stream.

| narrow disks, 1,000 gateways | saved a second at ten times | refusals | probes | the longest light write, s |
|---|---|---|---|---|
| before, with 32 partitions | 1,216 | 36,048 | 105,394 | 2.7 |
| after, with 32 partitions | 1,337 | 0 | 19,354 | 1.8 |
| after, with 8 | 1,454 | 0 | 6,412 | 1.8 |
| the same, if the entry node calls an ack overdue as soon as it used to | 1,403 | 5,411 | 53,955 | 1.8 |

| slow processors | saved a second at ten times | the longest light write, s |
|---|---|---|
| 10 gateways, before | 1,417 | 2.0 |
| after | 1,514 | 0.5 |
| 1,000 gateways, before | 1,008 | not saved by the end |
| after, but the loop ignores streams | 1,009 | not saved by the end |
| after | 1,010 | 0.6 |

So the old design did not collapse in these. It wasted work, and kept other streams waiting. The test's disks have 8 partitions because the rate swung with 32, probably as their chunks all filled at once.

## What failed

- **The node timed each client's unread socket.** It worked, but needed a list from the shell twenty times a second. We then timed the entry node's round trip in its place, which misses the client's own socket: 2 of 12 seeds of a leader's death on starved nodes took over 5 s.
  Now such a node says only that it is short of time, and the grant goes by the producer's wait. That failed none of 24.
- **A partition was given all that it had by its turn, and charged afterwards.** At a flood's onset each had asked for one record and took 160 kB, and a quiet one waited for them all. Now it gets what it asked for.
- **Light callers were served only from the very front.** Among 64 gateways another's large batch is often just ahead, and waits for the partition's turn. Now a small request may pass 64 others.
- **Without the rule for light callers,** 19 of the 22 scenarios that we tried still pass, and two more miss only its mark. But among 256 flooded partitions a small write waits over 5 s, so it stays.
- **Without a cap on a batch,** one batch overshoots a narrow window. Ten gateways then saved 1,203 for 1,370, and the light write waited 2.4 s for 1.1.
- **Without the pool's rule that small queues pass a backlog,** a light producer in a throttled pool waited 16 s, and 8 to 20 s with smaller batches. It stays too.

## Real processes

Three nodes shared one core, and the load had three more. The machine's load average was 60 to 140, so rates vary widely.

**The flood** of 10,000 gateways, and **the outage** of 3,000, are [as before](a-busy-node-says-so.md). The two builds ran side by side.

| | before | after |
|---|---|---|
| flood: the backlog is saved after, s | 15, 13 | 13, 15 |
| flood: the longest light write, s | 2.7, 2.9 | 1.3, 1.9 |
| outage: the backlog is saved after, s | 42 | 33 |

Two runs of the new build alone were worse. At a load average of 295, a light write took 4.9 s in the flood. And one outage **still owed 232,000 records after 40 s.** There the calm load alone took 97% of the core.
A third outage took 38 s. All three saved only 2,000 to 8,000 a second in their first 5 s, where the old build saved 21,000. We have not traced that.

**Thousands of records saved a second,** in floods of 8 s, one run each. These runs were stopped early, so their records were not checked.

| short of, connections | at twice the nominal capacity | at ten times | the longest light write, s |
|---|---|---|---|
| processors, 10 | 292 | 353 | 0.5 |
| processors, 500 | 79 | 171 | 1.1 |
| processors, 3,000 | 30 | 81 | 0.7 |
| disks, 10 | 10.9 | 8.5 | 1.6 |
| disks, 500 | 11.1 | 8.8 | 1.3 |
| disks, 3,000 | 12.8 | 11.3 | 1.5 |
| disks, 10,000 | 11.8 | 11.0 | 1.6 |

The aim was 80%, and two rows have 78 and 79. The first of those had elections, which we did not trace. On these disks the rate swings between 3 and 26 from one second to the next.
In a longer flood from ten gateways, the nodes received about 7 MB a second once credit had been cut, where they had received 25, and saved about as much.

## What went

| before | now |
|---|---|
| a fair queue for partitions, one for lanes, a search for light callers, and two plain lines for clients and history | one fair queue |
| refusal once a leader had one allowance waiting | credit |
| refusal once a lane had waited half a second | credit |
| light callers spared from a refused request, extra room for small requests, light callers spared from a timeout, and no long queue that could hide one | the greediest caller is shed |
| a pool's own growth under overload, its sixteen queues, and their allowance | credit |

So fourteen rules went, and four came: credit, the fair queue, shedding, and the entry node's longer patience. But the files concerned grew from 1,430 lines to 1,800, without tests or quotas, since the loop and history had no fairness before.
The disk's pace, the memory's budget, large calls, large frames and Kafka's rooms are unchanged.

## What credit left open

### A queue passed for a slow sync

On flooded disks of 3 MB/s a light write waited about 2 s. We had blamed chunks that were being written. A print of each round showed rounds of 1.2 s, where the pace aims at 0.15.
At its least allowance a node took any long round for a slow sync, though other leaders had filled it. It then allowed rounds of over twice that, and raised its allowance to fill them. No round was short again, so the mistake stood.

Before that, every round from 10 ms to 360 had stored at the same 3 MB/s. A slow sync changes the rate, and a queue does not. So a round that takes over twice as long as an earlier one at the same rate is now no sync.

| this change alone | the longest light write, s | probes | saved a second |
|---|---|---|---|
| 10 gateways, three seeds: before | 1.3 to 1.4 | 43 to 109 | 1,403 to 1,550 |
| after | 0.7 to 0.9 | 2 to 10 | 1,324 to 1,402 |
| 1,000 gateways, three seeds: before | 1.3 to 1.9 | 6,049 to 19,491 | 1,204 to 1,421 |
| after, ten seeds | 0.6 to 1.0 | 0 to 6,631 | 1,340 to 1,483 |
| 32 partitions, 10 gateways: before | over 2 | 59 | 1,259 |
| after | 1.1 | 1 | 1,332 |

Ten gateways save about 6% less, of which the next change gives half back. The scenarios ask for 2 s again. A disk whose rate swings by over a quarter is judged as before.

### A pool had 5 kB

With a grant of `c` and 2 KiB more in each round trip, a window settled at `2 KiB / (1 - c)`: 5 kB at a wait of 600 ms, and hardly less at 10 s. That is too little where the wait is no queue of the pool's.
Now a cut falls on the window plus 16 KiB, so it settles at `16 KiB × c / (1 - c)`. It still grows by only 2 KiB.

| | a light pool whose acks take 600 ms waits | nodes that are paused for 300 ms at a time, two seeds | 1,000 gateways on narrow disks |
|---|---|---|---|
| before | 17.5 s | 1.2 and 4.8 s | no refusals |
| no cut by a node that is only kept waiting | not affected | 0.3 s | |
| 8 KiB, scaled by the grant | 13.6 s | | |
| 16 KiB, which may also grow the window | 0.6 s | | 977 refusals on one seed, without the change above |
| **16 KiB, which only spare it** | under the test's 10 s | 0.3 s | no refusals |

The second row was then not needed. **The cost** is a longer queue where a few pools flood a very slow node. With ten, another stream's write waited 0.9 s for 0.6.
After a death on nodes that read 25 kB a second, writes waited 2.4 to 3.2 s, and 1.8 to 4.1 before.

### Thousands of producers

We had blamed 200 gateways' least windows for a starved cluster's 560 records a second. Two controls show that the producers matter more.

| gateways | producers each | saved a second |
|---|---|---|
| 20 | 1 | 1,016 to 1,568 |
| 200 | 1 | 802 |
| 200 | 32 | 557 |
| 10 | 640 | 417 |

Each of 6,400 producers has a record for a given partition once in 100 s. So every batch is one record of 23 bytes, with a header of about 26 and an ack of its own, and these nodes pay by the byte.
More credit gave 563. Only batches that several producers share would help.

### Sixty readers

The simulator served all dials before a peer's next frame, at 60 ms each. The real shell hears its peers first, and then begins eight handshakes. With the same order and the same constant, no write waits 5 s.
Cutting the eight with the read budget was not needed for that. With it the median was still 1.0 s, and the test that asks for four times the usual wait still fails.

### Older mechanisms

Each was switched off, and its scenarios played on one seed. None was deleted.

| without | |
|---|---|
| one frame at a time on thin links | `a_light_writer_waits_behind_no_queue_of_frames_on_thin_links` fails |
| rounds that wait for followers' disks | three of eleven deaths in a flood fail |
| small queues that pass a pool's backlog | a light producer waits 16 s |
| records that give way to elections; followers that drop records | All eleven pass without either. But they guard against rare seeds, and one seed is too little to delete them by |

### On real processes

These runs shared their cores with builds, at a load average of 50 to 110. So they show causes, and their rates are no measure.

**Narrow disks,** one run each, saved 10.2, 10.8 and 8.2 thousand records a second at twice the capacity, from 10, 500 and 10,000 gateways. At ten times they saved 79%, 84% and 75% of that. In the last the core was full too. **The aim of 80% is still missed.**

**The flood** of 10,000 gateways. The deputy thread had a quarter of the nodes' time, and over half of that went on polling every socket. It now looks at a crowd of clients every 125 ms, and not every 25.
In two runs a light write waited 6.0 and 7.5 s. A node noted a client's stream only once it kept clients waiting, so that write could be behind the whole crowd. It now always notes it.
The builds then ran side by side, and swapped cores each time. In the first two pairs, tests shared the core that is marked †.

| | before | after |
|---|---|---|
| the backlog is saved after, s | 12, over 35 †, 15, over 35 | 32 †, 24, 12, 28 |
| the longest light write, s | 2.0, 1.1 †, 4.0, 7.4 | 0.5 †, 2.5, 1.6, 1.3 |

**The outage** of 3,000 was not cleared in 40 s in two runs with these changes, and took 41 s in one without. The calm load alone filled the core.
Its slow spells are waves of handshakes, with half of the time in P-384, [as before](a-busy-node-says-so.md#the-outage-again).

**Reshards with full key tables.** Three default nodes were filled until they refused new keys. Sixteen splits and sixteen merges were then ordered, beside the autoscaler's. These are the longest stalls of any range, without this section's changes.

| offered a second | the nodes | in splits | in merges | in both at once |
|---|---|---|---|---|
| 75,000 | kept up | 0.4 s | 0.3 s | 0.7 s |
| 75,000, more of them for known keys | had 1 to 2 cores in all, and were often overloaded | 0.9 s | **8.0 s** | **6.8 s** |
| 200,000 to 400,000 | were overloaded throughout | **9.7 s** | **28 s** | **21 s** |

The aim is 1 s. In the second run no reshard paused writes for over 1 s, so the stall was while tables were being sent ahead. We have not found what held it. The last two runs also reached 529 and 535 MB, which is nearly all of `--memory`.

**16,384 partitions** on six nodes, at 30,000 records a second, with one node killed. Nearly every record is a Raft entry of its own, and cost 0.25 to 0.3 ms. So the rate needs eight or nine cores, and the nodes got three to five.
They saved 10,000 to 12,000 a second, and after the kill fell to 1,000. Each pool asked for all 16,384 routes once a second for each partition in trouble. It now asks once for the stream.
With that and more of the cores, they saved up to 22,000, and about 11,000 for fifteen seconds after the kill. **They then still fell to 3,000,** while refusing 65,000 batches a second.
A refused batch no longer counts against the window, so we suspect that thousands of breakers' trials are what fills the nodes.

### How many nodes are wanted

The day takes 1.4 times as many records for a CPU-second as at cec5bfce, so the default `--node-rate` rose from 20,000 to 28,000. After a lost zone that is 42,000 a node.
[Twelve machines](twelve-machines.md) had a p99 of 107 ms at 37,500 a node, and 412 at 62,500. A client now counts as 40 records a second and not 30, which keeps about 700 to a node.
We tried to measure a connection's cost, and failed: nodes used less CPU for 6,000 records a second from 3,000 gateways than from ten. Two-core machines have not been run again.

## What is left

- **The first second of a flood is let in,** since no ack has cut credit yet. Nodes then held up to 190 MB, where they had held 126.
- **The Kafka gateway takes no credit,** and its producers are still one caller.
- **An equal share can be too little.** Among 256 or 1,024 gateways on such disks, a producer of 20 kB records, or of fifty small ones a second, asks for more than its share. Their two tests still fail.
  The disks take 3 MB/s at most, which is under 12 kB a second for each of 257. So no order that is fair can serve 20 kB a second, and we tried none.
- **With 128 MiB and slow syncs, memory refuses batches before they queue,** and the queue does not remember whom it has shed. Some of 96 producers still get nothing for 8 s.
