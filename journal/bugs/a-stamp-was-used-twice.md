# Archiving stopped for good after `give-up`

**Found by** tracing two of [the three seeds](three-seeds-did-not-recover.md), 7400572 and 7400916. It showed on real nodes too.

**Cause.** The leader commits a stamp before each catalogue, and waits until that is the map's latest. Its first came from its boot and its term. `give-up` can halt the controller for a moment without an election, so a new cataloguer drew the same first stamp.
If the old one had written exactly two catalogues, the map still had that stamp, though not as its latest, and ignored it every time. No catalogue followed, and so no upload.

**Fix.** The stamp also has a count of the node's tenures. Jobs are matched to their cataloguer by that too: by the term alone, a new one took the results of the old one's jobs.

**Rejected.** A trial mixed in the index of the map's last branch. That misses a halt which ends without a branch.

**Test.** `archiving_goes_on_after_a_halt_that_ends_within_one_term`, with a mutant. Its first form, with three voters and one seed, passed without the fix. With five voters it failed on 3 seeds of 21, so it plays 16.

On the code of that time, both seeds pass with this change alone, and fail without it. A first try at showing that proved nothing: they passed either way, since the check itself had changed every stamp, and so the timing.
