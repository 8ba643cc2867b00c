# Auditing the libraries and the object store

At f1b8aec a member with manual commits lost records, the
exactly-once recipe counted some twice, Ctrl-C skipped some, and `flush` reordered some. The [audit](../audit/README.md) saw none of it. It drove only the command line, which
makes none of those calls.

## Drivers that speak the command line's lines

Each library could have had scenarios and checks of its own. Instead each has [a small application](../audit/drivers/README.md) that takes
the arguments of `produce` and `consume`, and prints their JSON. So the whole load runs through a library, and every existing check holds it. Only three
checks are new: for `flush`, for `commit` and for the sink. The log that they are judged against is still read by the command line: when it was not,
the old Ctrl-C bug showed as 3,799 "lost" records.

The exactly-once sink's database is the harness, not SQLite. So the three drivers share one copy of the rules, a paused worker holds no lock, and the
harness can stop a worker at a chosen step. `billing-example` runs the SQLite programs as they ship.

With f1b8aec's program and libraries, one run each:

| scenario | records that the group `manual` lost | keys that the sink miscounted | and |
|---|---|---|---|
| `rust-under-fire` | 4,895 | 808 | 4 records reordered, 9 flushes that hid a refusal |
| `asyncio-under-fire` | 4,698 | 721 | 209 reordered, 9 such flushes |
| `blocking-under-fire` | 40,045, with `billing` | 723 | records skipped at Ctrl-C, 30 flushes or closes that were wrong |

`cloned-folder` forked the log and ended two nodes, and `unreadable-files` lost the map for good.

## A store of our own

A real S3 server can be stopped, but cannot be told to carry out a write and lose its answer, or to land it 12 s late. Those are the cases that the
archive's rules are for. The audit's store is 200 lines, and also records who put and deleted what. It does not show that Amazon's behaves alike.

It found no wrong answer. It did find that a failing store made the cluster unhealthy, which would have held up every rolling restart. That is now a warning.

## Where the new scenarios were wrong at first

- `unreadable-files` passed at f1b8aec. A young cluster has no snapshot, and its log still has everything. It now makes 1,500 changes to the map, and writes 80 MB, first.
- `blocking-dying-members` once showed a takeover of 15.45 s. A killed member's keys had gone to a member that was told to fail on its next batch, so that was two
  deaths, of 5 and 7 s. The order is now the other way round, and the limit is as it was.
- The blocking driver interrupted every `commit` within 40 ms, and on a busy machine some then took seconds to get through. It now interrupts only the first try.
- `cuts-in-mid-reshard` cut for 3 s, and so could never show a wait of 5. It now cuts for 7 s, at a step of the reshard. Before producers forwarded a reshard's last
  signals, it failed one run of two, with a wait of 6.99 s.
