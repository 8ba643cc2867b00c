# Three seeds did not recover in time

**Found by** the last search, of seeds 7,400,000 to 7,400,999. A thousand more with `--going-back` passed. None lost, doubled or reordered a record up to where it stopped.

| seed | after its many faults |
|---|---|
| 7400025 | A consumer still lacked a write, though a majority of the partition's holders were well. [Fixed](a-reader-shunned-healthy-holders.md). |
| 7400572 | 31 replicas of a lost disk had yet to be made again. Its nodes have 270 kB of memory. [Fixed](a-stamp-was-used-twice.md). |
| 7400916 | A partition was not archived. [Fixed](a-stamp-was-used-twice.md). |

**Tests.** `crates/sim/tests/random.rs` still plays all three, though changes of timing have since made them other runs. `tidelog-sim --seed N --trace` replays each.
