# Searching what production runs

Independent tests of release 0.3 found several ways to lose records that the random search could not reach. It had too little data to make a node busy, it never ran at a cluster version that awaits its switch, and it kept transactions and compaction apart from backups and moves.
[The simulator's page](../docs/internals/simulator.md) says what it has now.

## Lower thresholds, and not more data

A run with megabytes in each turn would take minutes. So each size at which a node changes its path is a `Threshold`, which a simulation lowers and which is a constant in the program.
Fields of the node's settings were the other way. They would have to be passed to code that has no settings, such as frames and tasks, and nobody should set them.
Late tasks use the real queue with no workers, so a task runs when it or a later one is joined.

**That alone did not find the bug that it was made for.** With the fix for [another partition's records](bugs/a-live-reader-got-another-partitions-records.md) undone, 700 seeds passed. It also takes partitions with equal offsets that work in the same turn, so busy seeds got a stream of those.

## What it finds with the fixes undone

| bug | search | seeds that fail |
|---|---|---|
| a live reader gets another partition's block | usual | 3 of the first 230 |
| a transaction that is done again commits without its records | `--exactly-once` | 10 of 60 |
| a round gives files back to a drained node | `--exactly-once` | 13 of 650 |
| young records go with an absorbing partition | `--exactly-once` | 1 of 650, taken from its trace to be by retention |
| `DeleteRecords` takes what a round has just absorbed | `--exactly-once` | none of 650 was shown to be this |
| compaction passes a transaction by its age | `--exactly-once` | none was shown to be this. The search with moves was not run to its end |

A second try found neither. The owner now deletes just as an absorbing round has its drafts, on slow disks: 350 seeds passed with that fix undone, of which 30 had deletions.
Keys are rewritten so soon that a scan may not miss them, so the next thing to try is a check that each partition which goes on request was vacant. Seeds whose clocks leap now compact their transactions' topic, and yet 130 seeds with disasters did not show the other bug.

A third try added both direct checks, a producer whose transactions stay open for seconds, and a random delay before that deletion. With the rule of age put back, 3 of about 500 seeds of `--exactly-once` fail. The same seeds still do not show the race of `DeleteRecords`.

A fourth try counted: on disks that were slow throughout, 1 of 74 racing seeds got as far as an absorbing round before its faults began. The owner now slows the disks for one second, just as it deletes. With the fix undone, 16 of the first 1,500 seeds fail before any other fault, the first being 37. With the fix, none does.

One more of those 650, seed 629, lost a committed record for a reader on busy nodes. It was not traced, and passes with the fixes.

## What it found that was new

All were found with `--going-back --exactly-once`, and only in the simulator.

- A running reader delivered a record of an uncommitted transaction, after a backup was put back file by file. That is mended.
- **Open.** Just after such a backup is put back, a commit can be confirmed for a transaction that began after the backup. Its records and offsets are gone. It was 2 seeds of 100.
- **The error is true.** If one backup is put back twice, a topic's partition can end one offset later the second time. A running native reader that passed the first gap then stops with `GapHasRecords`. It was 1 seed of 100.

## The checks

- A scan of a compacted topic could miss any record once the topic had a retention. Now the record must be truly old enough, or below a deletion that was asked for.
- Any partition of a compacted topic could leave the map. Now an earlier one must have taken its place.
- A compacted partition could have no object after a restore. Now it needs one of some generation.
- Skips were not judged in a numbered slot that was cut short. Now they are, for each record that a kept partition has.
- **One is wider.** A topic whose records are deleted on request may fall below its limit on size. No searched topic had such deletions before.
