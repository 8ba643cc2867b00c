# An hour of faults

Twenty days of three minutes on nine nodes, with 216 faults. `soak.toml` kills and wipes nodes. That would hide a slow leak, so `soak-no-restarts.toml` has only faults that a process lives through.

```sh
tidelog bench workloads/soak.toml --report soak.html
tidelog bench workloads/soak-no-restarts.toml
```

Each ran once on `74e4b5b`, alone on an eight-core machine. Both passed: 23.4 million records, no errors.

| | `soak.toml` | `soak-no-restarts.toml` |
|---|---|---|
| reshards | 4,192 | 4,695 |
| the longest until writes resumed | 2.5 s | 2.4 s |
| the largest node's memory in each third of the hour, MB | 66, 71, 76 | 80, 92, 99 |
| its peak | 109 | 130 |
| open files | 299, 332, 312 | 319, 338, 337 |
| all disks, MB | 1,854, 2,162, 2,187 | 1,900, 2,289, 2,343 |

Files and disk level off. **Memory is within the limit of a tenth, but it was still rising,** by 7 to 8% from the second third to the last. It rises as much where nodes restart every three
minutes, which points away from a leak and towards something that they load. An earlier look at the live heap found it steady through 7,648 rolls. We do not know the cause, and a longer run should settle it.
