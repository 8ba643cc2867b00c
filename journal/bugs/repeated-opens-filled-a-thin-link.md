# A reshard's repeated signals filled a thin link

**Found by** the simulator's random search, with `--exactly-once` and seed 12003115 of 319aca7b.

**How it showed.** Two of three nodes were left, on a link with a window of 1 KiB and 14 ms for a round trip. Nineteen partitions rolled at once, and a write was not answered within 5 s. Nothing was lost.

**Cause.** A sealed parent repeated its `Open` every 50 ms until the child answered. That signal carries the last piece of the parent's tables, and two more copies take detours to a replica that is down.
Together they were several times what the link carried. The answers waited behind them, and so did the writes, long after the children had opened.

**Fix.** The pause before a repeat is as long as the step has taken so far, from 50 ms up to 250 ms.

| rolls at once, with one of three nodes down | each link | longest write before | after |
|---|---|---|---|
| 20 | 130 kB/s | 4.1 to 6.1 s | 1.4 to 1.7 s |
| 64 | 130 kB/s | 48 to 58 s | 3.7 to 4.2 s |
| 128 | 500 kB/s | 0.6 to 0.8 s | 0.4 to 0.6 s |

Those are five simulated runs each. No real nodes were tried on such links.

**Cost.** If a child cannot open at once, as when its leader dies just then, it opens up to 200 ms later than it would have.

**What is left.** The repeats are still not paced by the link, so enough rolls on a link that is thin enough can fill it. That is [the known issue of thin links](a-thin-link-held-more-than-it-carried.md#one-frame-at-a-time).

**Test.** `many_rolls_at_once_do_not_fill_thin_links_with_repeats`.
