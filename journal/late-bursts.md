# Late bursts fed themselves

## The problem

At 1.5 million records a second, `workloads/peak.toml` took as much CPU as at 3 million, and its p99 was anywhere from 58 to 91 ms. A smaller copy on 8 cores was steady at 35, so
we could not profile it. The count of TCP segments gave it away: slow runs sent a fifth more, for the same records.

All entry nodes pass their writes on at the start of an interval, and leaders make their entries a fifth of it later, after 3.2 ms. What comes after that goes at once. So one
entry node that is late makes *every* partition append a second entry, with a second sync and a second push to each reader. Those are most of an interval's work. More nodes are then late.

## Options

One run each on an idle 32-core machine, at 1.5 million a second.

| | delivery p99, ms | server CPU in 8 s | segments |
|---|---|---|---|
| as it was (two runs) | 79, 64 | 103, 95 s | 9.1, 8.5 million |
| leaders always wait for 45% of the interval | 42 | 83 s | 7.3 million |
| the generator gives way to the nodes (`nice` 10) | 40 | 83 s | 7.5 million |
| 16 workers, not 24 | 45 | 80 s | 7.4 million |

Anything that made nodes late less often moved the run to the cheap state. But a longer fixed wait adds 4 ms to every record at night too, and only moves the edge. Holding late writes for the next interval
would put 16 ms on exactly the records that set the p99.

## What we chose

A leader waits for the peers that sent it a burst in the last interval, until they have all been heard or 3/5 of the interval has gone (`senders.rs`, since [replaced](steps-that-end-on-arrival.md)). When
nobody is late it costs nothing. A peer that is dead, or always late, is waited for once. It adds no timer: the limit is a step that the schedule already had. It does add one threshold, four requests, because a peer with a
trickle often has nothing to send, and cannot be told from one that is late. It is not used behind relays, where late bursts already wait for the next step.

The benchmark's workers now also run at a lower priority than the nodes on their machine. Real clients do not take a node's processor, and a worker's own lateness still counts in every wait. That is a change to the
harness and not to the log, and it came in the same commit (`d8f5c7e`). **We have not timed the two apart.**
