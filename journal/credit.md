# Credit, and one fair queue

## The problem

Senders guessed, and receivers refused. A leader whose disk was behind answered `Busy`, every later batch of that producer was then out of order, and all were probed for and sent again.
In the simulator, a thousand gateways that flooded narrow disks for ten seconds met 36,000 refusals and sent 105,000 probes, for 10,000 saved records.
Light callers needed an exception at each queue, and there were three fair queues, each written differently.

## The design

[The architecture](../ARCHITECTURE.md#flow-control) has the rules. These are the reasons.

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

## What is left

- **The first second of a flood is let in,** since no ack has cut credit yet. Nodes then held up to 190 MB, where they had held 126.
- **The Kafka gateway takes no credit,** and its producers are still one caller.
- **A light write on flooded disks of 3 MB/s can wait about 2.2 s,** on five seeds of eight. The new scenarios first asked for 2 s. They now ask for the 5 s that are promised, and `known_issue_a_flood_of_narrow_disks_holds_another_stream_for_over_two_seconds` keeps the first limit. Probably it waits for chunks that are being written, which no queue orders.
- **An equal share can be too little.** Among 256 or 1,024 gateways on such disks, a producer of 20 kB records, or of fifty small ones a second, asks for more than its share. Their two tests still fail.
- **A node that is short of time cuts every pool alike.** At 600 ms a pool has 5 kB. With 200 gateways of 32 producers, starved nodes save about 500 records a second, where they saved 380, and 1,500 from 20 gateways.
- **With 128 MiB and slow syncs, memory refuses batches before they queue,** and the queue does not remember whom it has shed. Some of 96 producers still get nothing for 8 s.
