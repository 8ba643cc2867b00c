# Where the real day's time goes

## The questions

The real day falls behind on twelve eight-core machines. [We took their links for the limit](twelve-machines.md), from averages. One machine cannot check that, since it has no links and cannot carry the rate.

1. In each phase, how much of each machine's time is computing, sending, on disk and waiting?
2. Do all machines fall behind, or a few? Why those?
3. What changes with `key_seq`, which the real day has never had on separate machines?

The smallest cluster that answers them is the target's twelve servers, and sixteen machines for the load: with eight, the load's own links made the tail.
