# Running the tests from two queues

## The problem

CI took 35 minutes on 32 cores. `scripts/test` ran seven phases in turn, and the longest of them mostly waited: Kafka's clients ran five files at a time, on under two cores.
There was also nothing between one crate's tests and all of them.

Timing each test as a process of its own gave these sums. The machine was starved, so the times on the clock are high, and the processor time of children that a test does not wait for is missing.

| | jobs | on the clock | processor time |
|---|---|---|---|
| unit tests, scenarios and 230 seeds | 2,841 | | 91 minutes |
| real processes, by Rust test or Python file | 455 | 227 minutes | 43 minutes |
| building the libraries' tests, from nothing | | | 49 minutes |
| Clippy, from nothing | | | 14 minutes |

So one kind needs cores, and the other needs many at once.

## Options

| | why it won or lost |
|---|---|
| More threads in each phase | Not tried. Each phase would still end with its longest test, alone |
| `cargo nextest` | Not tried. It runs only Rust's tests, and two thirds of the waiting is Python's. It would be one more tool to install |
| **A runner of our own, with a queue for each kind** | About 300 lines. It starts the longest first, and packs tests of real processes by the cores that they have kept busy |
| Starting real processes while the rest still builds | Not tried. The builds fill every core anyway, and their writes would slow the clusters' syncs |

`quick` was to run the changed crates' tests. It runs every test that took under 2 s instead, which needs no rule for what has changed, and uses the same build as the whole run.

## The result

One run of `.ci/run` on a fresh clone took 942 s, against 2,119 before. A few light tests ran beside it.

| | s |
|---|---|
| building and linting | 488 |
| 3,378 jobs from the two queues | 379 |
| the audit of five clients | 75 |

**That misses the aim of 15 minutes by 42 s.** Building is now the longest part. For over a minute of it only the scenarios' crate compiles, on three cores, and the program waits behind that for Cargo's lock. Building the program in a folder of its own is the next thing to try.

**Thirty tests of real processes at once were too many.** In a second run, one test saw only two of its three nodes lead for 30 s, probably since the third was called slow. Twelve now run at once, where nine did before the queues. That has not been timed, and should add about five minutes.

`quick` took 203 s on four cores, with a warm build and one file touched: 29 s to check and build, and 174 s for 2,480 tests. A change to `protocol` rebuilds far more, and was not timed.

## What failed, and wrong guesses

- **Each job first had a session of its own.** Linux shares the processor between sessions before it looks at `nice`, so a run at low priority took most of a shared machine. A process group is enough to interrupt a job.
- **We meant to queue the audit of five clients too.** It failed in three runs of three on a machine with a load of 290 to 410, each time by [a double of KafkaJS's](bugs/kafkajs-gave-up-and-stayed-connected.md#answers-that-all-come-late) that the last release has too. It runs by itself again, as it always had, and its check is unchanged.
- **We expected the longest scenario to fit,** once it started first. It took about six minutes of processor time, and over 19 on the clock of a starved machine. It and one other now play six of their seeds at a time.
- The tests of a procedural macro link to Rust's own libraries, which only Cargo had put on the path.
- The open scripts in `tests/known-issues` could pass or fail as they liked, so they checked nothing. They now run only with `LONG=1`.

## On eight cores

CI moved to 8 cores and 32 GiB, with a limit of 90 minutes. No test's load, seed or limit changed for that.

| s, in one run each from a fresh clone | as it was | now |
|---|---|---|
| the libraries' tests | 586 | 451 |
| the program and its tests | 762 | 429 |
| lints | 607 | 109 |
| other people's clients | 306 | 121 |
| the Python package | 492 | 154 |
| the tests | 1,605 for real processes alone | about 1,970 for both queues |
| the audit | 86 | not reached, since [one scenario failed](changed-tests.md#a-light-caller-that-never-had-to-overtake) |

A third run, on the second's clone with the machine nearly to itself, passed all 3,676 jobs in 1,499 s, and the audit in 80. With the second's builds that makes 48 minutes.

**The first column overstates the gain.** After its first row, three other builds shared the machine, and the clients were fetched for the first time. The second column's tests ran beside other builds and clusters too.
Three things changed together, and none was timed alone:

- Builds that run in turn share one folder. 287 libraries were the same in the first two.
- CI builds are not incremental. That had kept 9 GB for a next time that never comes.
- The queues no longer take turns, which we estimate would add 12 minutes. Five tests of real processes at once leave most of eight cores idle, so the jobs that only compute run beside them, on four cores and under `SCHED_IDLE`. The longest of those then took 503 s, where its limit is 1,500.

We had expected tests of real processes to fail on so few cores. All of them passed in both runs, with every core kept busy by work of lower priority.
To run more of them at once was not tried.
