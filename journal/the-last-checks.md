# The last checks of the fixes to release 0.3

These ran on `d69794c9`, unless a row says otherwise. All shared one machine of 32 cores, whose load average was 30 to 200.

| check | result |
|---|---|
| The audit, seed 1010905 | 254 of 256 passed. `kafka-stuck-partitions` had acks without offsets, as it is known to, and one wait of 7.9 s. In `busy-restarts` the set-up found nodes without shared files, and no promise failed |
| The reproductions of release 0.3's bugs | 116 of 119 pass. [A backup of a compacted topic with a `--local-retention`](bugs/compaction-deleted-a-backups-objects.md) is still spoilt. One script jumps the clocks and never gets its round, and passes with a real wait. [A plain librdkafka at a narrow node](../docs/known-issues.md#a-kafka-producer-without-idempotence-can) waited 13 s: over 10 s in 3 of 8 more runs, and in 2 of 8 on each of two earlier builds |
| Those of `bfbccf96`'s bugs | 126 of 135 pass, and the rest [reach no verdict](earlier-reproductions.md) |
| Folders, stores and salvages of the four earlier formats | All open whole |
| An independent record of clients' requests | Of 407 promises, 309 held, often only in part, 9 were broken, and 89 were not checked. No saved record was lost. Only Kafka's producers without idempotence doubled any |
| Both soaks of an hour, and `crash-at-peak`, on `c180ce8a` | Passed |
| `consumer-crashes` | Passed on `28e77ea4`. On `c180ce8a` it missed its limits at a load average of 120, as did `day-slow-disk` at 155 |
| The mutants | [The survivors of the last whole run](sixteen-surviving-mutants.md) are killed. The whole list was not run again |

`power-loss` and the workloads of 1,000 nodes were not run. The audit's scenarios of power losses passed.

## What the record found

Most of its broken promises were [known issues](../docs/known-issues.md). These were new, each seen once, and neither is traced:

- Over a second after a `DeleteRecords`, one of three questions about a topic's earliest offset got 0. The topic had just been made again under its name, and one node's packets were being dropped at about that time.
- A transactional franz-go producer had not finished when a run with losses of power ended.

## The search

The first 6,730 fresh seeds were from 14001000, from 14101000 with `--exactly-once`, and from 14201000 with `--going-back` too. Three failed, all of the usual kind, and none with a loss or a wrong answer. They have no tests.

| seed | what |
|---|---|
| 14001460 | A slot took nothing for 5 s after a heal, while a split sent its tables in pieces of 155 bytes. `319aca7b` fails too |
| 14004018 | After clones of one folder, two scrapped machines and a give-up, a node is still counted as down with 13 replicas. It is not traced, and `319aca7b` fails too |
| 14004494 | A slot took nothing for 5 s after a heal. It is not traced |

## What was left unexplained

Independent tests of the last fixes saw these. None lost or doubled a record in the log.

- As a frozen node woke, just after the switch to version 5, stored Kinesis records got `InternalFailure`: 3 of 13 runs, and 1 of 13 before the fixes.
- 44 of 590 reads from a time near the retention floor failed as expired.
- With two of three Kafka nodes frozen in a cluster of five, one librdkafka producer of six stalled, and half of the groups left a slot unread.
- One starting librdkafka group of 390 read nothing after a cut. It did not happen again in 4,400.
- `group skip` timed out beside an open transaction, with a misleading message.

With a leader whose clock is 8 s slow, `--from 0s` now passes over the next 7 s of writes, which are dated before it.
