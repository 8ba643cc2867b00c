# A busy cluster keeps a slow zone's leads

This is open. When all that one zone sends is 100 ms late, [its leads should leave within 10 s](../no-remedy-starves-the-writes.md#a-slow-zone). They do in the simulator.
On a quiet machine, release 0.4 still had [an ack p99 of 477 and 532 ms](../timing-release-0.4.md#events-at-the-peak) in the last 8 s of 24, at 150,000 and 300,000 records a second. We have no figures for its loops there.

## The runs

Six real nodes shared three cores, with 240 partitions and 120 pools. The load had five other cores. The machine's load average was about 100. Each row is one run, and no record was wrong.

| records a second | loops' busy time before, and just after, % | the slow zone's leads, of about 80 | ack p99 before, and 8 to 16 s after, ms |
|---|---|---|---|
| 150,000 | 43 to 55, and 49 to 68 | none after 5 s. Its nodes were quarantined | 104, 147 |
| 210,000 | 48 to 62, and 58 to 77 | 32 left, and came back | 65, 602 |
| 270,000 | 52 to 74, and 56 to 78 | all stayed for 22 s | 131, 553 |
| 270,000, with the other two as `--leader-zones` | 30 to 65, and 51 to 84 | none at first, and 70 after 14 s | 54, 553 |

The generator was not the limit: in those seconds its lag had a p99 of 12 to 42 ms, and no process of it used over half a core.
`taskset -c 0-2 tidelog bench workloads/slow-zone.toml` shows it too, with 676 ms against that workload's limit of 100. There the generator shares the cores, and was 95 ms late.

## The cause

The zone is found far. But each remedy waits for spare time, and the scenario has plenty: its load is two thirds of what four nodes can carry.

1. **[Quarantine](../../crates/control/src/controller/quarantine.rs) needs `can_spare`:** all six loops' busy time must fit in four at 85%. That is a mean of under 57%.
2. **Otherwise [a lead moves](../../crates/control/src/controller/balance.rs) only to a loop that is under 60% busy.**
3. **One report under 60% brings up to 32 leads at once,** since `is_roomy` does not count the moves of its own tick. At 210,000 one node went from 41 leads to 73, and was then 94% busy.
4. **One report of 85% sends as many back.** `is_relief` does not ask whether the taker is far, and a far node that leads little looks the idlest. With `--leader-zones`, 30 leads went there in one second, where commits took 165 ms in place of 12.

The first two are too careful. Much of a loop's busy time does not move with its leads: at 150,000 the four went from about 47% to 58%, where the sum foretold 70.
At 270,000 they led everything at 72 to 84% for the three seconds before relief undid it, with the slow zone's writers still in place. So there the margin is really thin.

Busy time also counts waits for a shared core, and the delay is made by a thread in the node that wakes every half millisecond. Both make this machine look fuller than separate ones would. We did not measure by how much.

## Worth trying

None of these has been built. They change rules that keep a full cluster from collapsing, so each needs the scenarios of lost zones and starved machines.

| option | risk |
|---|---|
| Run the scenario at loads from 50 to 85% busy | None. It comes first |
| Move a far node's leads a few in each tick, until the taker is 80% busy | 80 leads then take most of the 10 s |
| Relieve a loop onto a far node only once it is saturated, or its commits are as slow as the far node's | Queues grow for those seconds |
| Judge `can_spare` by [a model of each loop](../leads-by-load.md#a-model-of-each-loop-which-did-not-ship) | That model still moved leads to no gain |
| Send the slow zone's writers away without a quarantine | Moving only the leads leaves a third of the writes to cross the delay twice, so p99 needs this too. It adds to the others' load |
