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
