# An hour of faults

```sh
tidelog bench workloads/soak.toml
```

Nine nodes go through twenty days of three minutes, from 1,000 to 12,000 records a second, and keep 512 MB of the stream. Twelve kinds of
fault take turns. This is one run of `ae9185a`, on four cores of a machine whose load average was 40 to 230.

**No record of 23.4 million was lost, doubled or reordered, through 216 faults.**

**It failed its time limit once.** Writes resumed 6.5 s after one full disk. In that minute three other clusters restarted on the same disk, and
[held it up for 16 s](bugs/checking-files-held-up-a-restart.md). After every other fault it was at most 2.4 s. The hour has not been run again since.

The most in each ten minutes, from a look at `/proc` and the folders every 30 s:

| minutes | 0 | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|
| the largest node, MB | 87 | 86 | 87 | 85 | 85 | 107 |
| one node's open files | 341 | 370 | 377 | 368 | 379 | 352 |
| all nodes' folders, MB | 2,009 | 2,280 | 2,112 | 2,126 | 2,330 | 2,116 |

All three level off. But every node is killed once a day here, so a leak that takes longer than three minutes to show would be missed in memory and
open files. Only the disk's figure covers the whole hour.
