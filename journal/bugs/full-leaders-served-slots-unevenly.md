# Full leaders served a producer's slots unevenly

**Found by** the simulator's random search, with `--exactly-once` and seeds 9308388 and 9314830. It is open.

**How it showed.** One slot saved no new batch for 5 s after a heal, while the same producer's other slots saved dozens. The nodes had under 160 kB of memory, and the program demands at least 1 MiB.

**Cause.** A leader whose queues have used up their memory answers `Busy`, and keeps no note of whom it has refused. Each slot pauses by itself, for longer after each refusal. Whichever comes at a free moment is served.
Seed 8401160 looks alike for a native producer, with 165 kB. There a migration had used up half of the 5 s. So does 10303459 of 89561b28, with `--exactly-once` and 140 kB. In 10501520 of d7784109, with 183 kB, one slot was answered `Busy` on every try for 3 s.

## Two attempts

One producer wrote to nine slots, on nodes with 128 KiB and syncs of 25 ms. Each run timed 15 times how long it took until every slot had saved a new batch.

| attempt | each run's longest wait | verdict |
|---|---|---|
| none | 1.6 to 3.2 s | |
| after `Busy`, every other try is of the slot's first batch alone | 1.9 to 3.6 s | No gain. Both seeds passed with it, by luck |
| the pause does not grow after a batch is refused | 1.6 to 2.9 s | Little gain, for more retries in an overload |
| none, with 1 MiB | 0.2 s | The queues then hold this load, and are fair |

A fix needs a leader that remembers whom it has refused.

**Test.** `known_issue_one_slot_waits_for_over_five_seconds_while_full_leaders_serve_the_others`.
