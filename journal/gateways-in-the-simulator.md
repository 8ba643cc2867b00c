# The real gateways run in the simulator

## The problem

Of 80 recent bugs, 19 came from a gateway's timing or a client library's habit, by model-labelled causes. `kafka` and `kinesis` had 20,000 lines and 4 of 871 mutants.
The simulator's Kafka clients called the slot writer and the coordinators themselves, so nothing that a gateway decides was searched.

## Options

| option | why, or why not |
|---|---|
| Rewrite the gateways as state machines | Not tried. They have about 320 async functions, and the rewrite would be the thing most in need of the search |
| turmoil or madsim | Not tried. Each brings a second fake network, and the nodes' faults live in ours |
| One paused runtime around the whole world | A first trial, which replayed exactly. Its one gateway could not die or pause, and the world had to be stepped from inside it |
| **A paused runtime for each process, stepped by the world** | Chosen. A kill drops the runtime, and a pause withholds its turns. Scenarios and the nemesis needed no change |

Tokio does not say when its next timer is due, and to let it advance by itself would take its clock past the next arrival. So a process takes a turn each millisecond, and backs off to 16 ms while it is quiet.
Its park hook says when no task can run. Tokio's own code is 7% of a profile, the simulator's 7% and the Kafka gateway's 1%. The profile is flat, with no function above 4%, so nothing was tuned.
A seed takes about 1.3 CPU-seconds at `opt-level = 1`, for 17 simulated seconds and 1,200 records, on a machine with a load average near 70. No release build was timed.

**One trait became two layers.** `Standing` had 17 closures and flags. Had the server and the simulator each implemented it, each would have had its own rule for closing the port and for ending a stop.
So `ports` implements it once, with the access checks, and a shell gives only sockets and a way to look at the node. `kafka` still does not depend on `node`, so a change to a replica does not rebuild it.

**The wall clock, randomness and dialling are a thread's, not an argument.** To pass them would have touched most signatures of three crates. Without the `simulation` feature the look-up compiles to nothing.

## What would have broken a replay

All were found by reading, before the first run.

- Two `RandomState`s, and three `select!`s that were not biased.
- Tokio's `watch`, which puts each waiter on one of eight lists at random. `ports` has its own few lines instead.
- A connection's id that was its address in memory.
- A sleep of no time on a clock that stands exactly on a tick, which would never yield. The clocks are half a microsecond off.

## What the search found

| seeds | failure | verdict |
|---|---|---|
| 1 of the first 100 | A producer was fenced at its first transaction | [A bug](bugs/a-late-first-start-fenced-its-retry.md), fixed |
| 4 of 400 | A static member was fenced by its own late first join | Kafka does the same, so it is a limit. A socket's proof would end the cut's case and not the proxy's, and would send every join the first byte of its answer early. It was not tried |
| 6 of 100 | New records of Sarama or librdkafka failed as probably stored, as number 0 of a new epoch | The documented rule. The check was too strict |
| 4 | A batch in doubt at a revocation, an error that KafkaJS spreads over a request, and twice a Kinesis consumer that stopped before the producers | The checks were wrong |

## Fixes undone

Each of these was put back as a mutant, and the search was run from seed 0.

| without | first failing seed | and with the change below | how it failed |
|---|---|---|---|
| [a first request's early stamp](bugs/an-old-commit-ended-the-next-transaction.md) | 16, and 73 with other draws | 94 | A live producer was told `INVALID_TXN_STATE`, or was fenced |
| the socket's proof before a connection's first commit | 146 | 13 | A group's offset went back |
| the voiding of unanswered offsets at an abort | none in 200 | 124 | An aborted transaction's offset counted |
| the test of whether a batch is prompt after an abort | none in 200 | none in 280 s on two threads | |
| the rule that a request is older than a ticket taken after it was read | none in 200 | none in 280 s on two threads | |

My wrong guess was that random holds would meet those three. A late offset or batch must arrive after the next transaction has added its group or slot, and before that has written there, and the programs left a few milliseconds for it.
So a transactor that has given a request up now adds everything first, and then waits. Each transaction's offset also goes to a slot of its own, where the next would have hidden it.

The first three are kept as mutants, with 600 seeds each, since any change of timing moves the seed. The last two are not: the search does not yet show that those rules are needed.

## The stand-ins

The group's members moved onto the real gateways. That showed two things that the stand-in had hidden: a gateway gives KIP-848's members 45 s where it had asked for 6, and a client on a node that loses power waits by its own timeout.

The stand-ins for producers, consumers and transactors remain. Their checks go by native offsets and the lineage, through forced seals, restores, retention and compaction, and Kafka's protocol shows none of that.
The programs here are checked only where nothing is lost. To move those scenarios as strictly, the checks must first learn each record's native offset from a reader of their own.
