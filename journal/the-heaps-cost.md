# What the heap itself costs a node

Profiles of busy nodes are flat, and the hottest instructions are first touches of memory. Two causes were outside any one part.

- **Every allocation was counted with a locked instruction,** which waits for all earlier stores. Now the first 127 threads each have a tally of their own, and use a plain load and store.
- **The heap was in small pages,** and on a virtual machine a miss of the TLB takes two walks. Now the first quarter of `--memory` is in huge pages.

| three nodes, a twentieth of `real-peak.toml`, side by side on a busy machine | records a server CPU-second | largest node, MB |
|---|---|---|
| before | 55,200 and 62,200 | 138 |
| the count | 63,500 and 68,100 | 145 |
| and huge pages | 73,800 and 76,300 | 172 |

The first row's build was a few commits older, so its gain may not all be the count's. On a quiet machine, huge pages alone gave only 4 to 5%.

Advising the whole heap was tried too. Giving freed memory back then splits the pages, unless it goes 2 MiB at a time, and nodes grew from 180 to 250 MB. A fixed first arena that is never given back bounds the cost.
