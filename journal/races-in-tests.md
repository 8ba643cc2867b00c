# Why each whole run failed a different test

## The problem

Four whole runs in a row each failed two or three of 3,561 jobs, and never the same ones. Nearly all were tests of real processes.
We ruled out retrying a failed test, skipping one, and raising a promised limit. So each failure needed a cause.

## How we looked

| way | what it found |
|---|---|
| Reading the new tests, and searching the old for each kind of race that turned up | Most of the table below |
| Running the suites in random order, 8 to 20 jobs on six cores of a machine that was busy with compilers | The memory of a small node, and a Kinesis split that was rolled back |
| Making one node slow as each cluster began, by stopping it for 150 ms of every 180 until the controller said so | Which tests need all three nodes to lead |

## The kinds of race

| kind | seen in | mend |
|---|---|---|
| **The controller rolls a partition just as the test does,** for retention or to leave a slow node. Or the reshard is rolled back | `test_retention_bytes.py` in CI, and a Kinesis split once here | One helper for all of Python's reshards waits for the outcome, and follows a roll to its child. `roll_all` does the same in Rust |
| **A short timeout covers more than it means to.** A revocation had a second to fail in, which also had to cover dialling a frozen node, or replacing it as metadata leader | `test_answers.py` in CI. Two more by reading | Ask a node that is awake, and first wait for what the timeout is not about. Python's commands now wait 60 s, as Rust's did |
| **A node counts as slow for a minute,** and the test waits for 30 s to see all three lead | `test_retries.py` in a whole run, and 12 more tests with a slow node | Those waits are three minutes. Tests that share a cluster begin once a quarantine is over |
| **SIGSTOP returns before the process stops.** One thread must first get a core, and the others serve until then | By reading. One test already slept for it | Freezing waits until a thread has stopped |
| **A threshold is near the measured value.** The program's own pages are 36 to 48 MiB, and a node of 128 MiB allowed 32 for them | Two tests of memory | [The product allows more](bugs/the-limits-added-up-to-more-than-the-memory.md) |
| **The test assumes which node has done something.** Only a node that has written since a backup can be given up | By reading | It names each in turn |
| **A client gives up, and the test waits for it.** franz-go [ends at two refused dials](bugs/franz-go-gives-up-after-two-dials.md), which no server sees | The chain of three copiers, which seemed to stall once in a whole run. It did so once in 31 runs here, and now prints where each link stands | The copier makes a new client, as the manual says to. It has since done so, and every copy was exact |
| **Another program's writes stall a sync,** and the nodes rightly treat that disk as sick | Nodes' logs, several times a minute beside compilers | The clusters of Python tests and of the short audit are in memory. Rust's stay on the disk, and the builds are synced before the tests begin |

Two files were also run five times over. The runner cuts a long file into parts, but each test of `test_day.py` and of the Kinesis clients judges one shared run, which each part repeated.
The saved time was the parts' sum, so it kept them at five. They were the heaviest jobs, and had five times the chance to fail.

## Options that lost

| | why |
|---|---|
| A hidden flag that keeps the controller from calling a node slow | It would end the third kind, but real clients would no longer meet the product as it ships |
| Unmapping the program's cold pages when memory is short | It lowers what the tests measure, and frees nothing |
| Fixed seeds for the property tests | A failure there is a bug, and none has been seen |

## The runs

All were on six cores, at load averages of 100 to 290 on 32. The runner gives 12 jobs 20 cores. In the first two rows the jobs had far less than their six, since compilers shared them.

| | jobs at once | jobs | failed |
|---|---|---|---|
| Python, on the disk, with the first mends | 12 | 53 | 3: `test_day.py` twice, and the Kinesis split |
| Rust, beside those | 4 more | 364 | 1: 130 MiB of 128 |
| Python, in memory | 8 to 16 | 137 | 0 |
| What had just changed, beside those | 7 more | 65 | 3: `test_day.py`, and two of `faults` |
| Python, with a slow node from the start | 8 | 85 | 10, one of them for the stream that made the node slow |
| Python's package, the known issues, `callers` and `hostile`, and nine more floods | 5 to 13 | 81 | 0 |
| Python, after all the mends | 8 | 137 | 0 |
| Every test of real processes, on 6627f9ae | 12 to 14 | 514 | 0 |
| The short audit, beside those | | 1 | 0 |

The chain of copiers also ran 14 times with nine kills each, and half of its patience. Five ran out of that in the last wait, with every copier alive and every record copied soon after.

## One race was the product's

In the next whole run, the search of hostile requests took a node of 512 MiB to 2,900, in one turn of 3 s. It had passed before with the same seed.
The node's folder was now kept. It had written a snapshot at the end of that turn, with one group of 30,000 runs of hashes, and its followers had written the same at no cost. So the work was the coordinator's answers.

A flood of `Describe` had met a flood of `Create`. Answers are made once a whole entry is applied, and a description was charged for the runs that earlier steps of its entry made, but not for later ones.
A step that would swell the descriptions before it now waits for the next entry. `descriptions_do_not_all_get_the_runs_of_a_group_that_is_made_just_behind_them` had answers of 4 million runs without that.

## What is left

- **`test_day.py` fails on a starved machine,** since nothing merges while two nodes of three take 50 ms for a turn. Their metrics said so in a later run, which passed. That is as designed.
- **Two tests of `faults` took 5.4 and 6.5 s to write again,** where 5 s is promised, with 15 jobs on six cores. We take that for starvation, since they ran at under half their usual speed, but did not trace it.
- **Six tests that have a cluster of their own fail if a node is found slow in its first seconds.** They are in `test_departures.py`, `test_monitors.py`, `test_zones.py`, `test_commits_without_markers.py` and, twice, `test_without_an_id.py`. None has failed so by itself.
- Some tests of cuts sleep for 2 s, since a cut's age is 0 until the metadata leader has heard of new records. Nothing shows when it has.

## A wrong guess

We took the chain of copiers for a stall in the product, since all that showed was a reader that got nothing more. Printing each link's exit code settled it at the next failure.
