# A checkpoint waited for a silent node

**Found by** the audit's `storm`, at a3dea9c8 with seed 4401. Earlier runs that had one late checkpoint were put down to load, and some may have been this.

**How it showed.** A node was paused, and `consume --json` printed no checkpoint for 1.56 s after a record, where it promises one every second.

**Cause.** From reading, and the times fit: before it prints numbered records it [asks a node for the stream's settings](a-running-copy-dropped-records.md), twice a second at most. Its timer for checkpoints did not run meanwhile.

**Fix.** It prints a checkpoint before it asks.

**Test.** `a_checkpoint_does_not_wait_for_the_settings`, which fails without the fix.

**Cost.** Up to two more checkpoints a second.
