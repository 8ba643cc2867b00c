# A node's loop waited for a write to its run file

**Found by** playing the review's case of merges on narrow disks again. In most runs some node did not answer for over 3 s, even under a light load. It was never released.

**Cause.** A debugger showed the loop waiting for a lock. It asks whether the run file is kept, and the write-ahead log's thread holds that file's lock over each write to it.
In that case those writes are slowed too, and the thread could take the lock again before the loop did.

**Fix.** The answer is kept beside the lock, and reading it waits for nothing. It costs nothing. Test: `the_loop_does_not_wait_for_a_write_to_the_run_file`.

**Why no test saw it.** The two scripts that showed busy disks on real processes had been replaced by scenarios, and the simulator has no threads.
`a_nodes_loop_turns_while_its_writes_hang` now hangs a real node's writes and syncs, in its folder and in its run folder, and needs no time limit.
The scripts are back too, unchanged, as `tests/known-issues/stalls/busy_disks_make_*.py`. They go by the clock, and are run by hand on a release build.
