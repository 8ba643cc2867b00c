# Clusters that are starved of processor time stall for a minute (not fixed)

**Found by** running many copies of a fault workload at once on one 32-core machine, to save time. No record was lost, doubled or
reordered in any of these runs.

| workload | at once | result |
|---|---|---|
| `chaos.toml --rate-scale 0.1`, seeds 1 to 10 | ten | **Nine failed.** Six stopped writes for 10 to 70 s, and five were never healthy enough for the last fault. |
| the same seeds, a few commits later | five | All passed. Writes resumed within 2.1 s. |
| seeds 3, 9 and 10, about the first commit | three | All passed. Writes resumed within 2.4 s. |
| `gateway-churn.toml`, seeds 3 to 10 | four | No errors, but writes stopped for 51 to 85 s. |
| seeds 1 and 2 | one | Writes resumed within 0.5 s. |

The passes do not explain the failures, so the failures stand.

In the first row one node reported a full disk, and the host withheld 360 s of processor time, so we first blamed the machine.
But the fourth row stalled alike with room on its disk. One of those runs shows:

- 25 network bytes for each saved byte, against 8 when alone. Something is sent again and again.
- The generator itself 30 s late.
- **A node at 758 MB,** with a limit of 512.

A machine with too little time should make everything slower, and this is far worse than slower. It may be the same thing as
[1,000 starved nodes taking each other for dead](../false-alarms.md), at a size that is easy to study. We have no profile yet.

```sh
for seed in 7 8 9 10; do tidelog bench workloads/gateway-churn.toml --seed $seed --json > $seed.json & done; wait
```
