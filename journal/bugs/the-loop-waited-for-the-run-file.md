# A node's loop waited for a write to its run file

**Found by** playing the review's case of merges on narrow disks again. In most runs some node did not answer for over 3 s, even under a light load. It was never released.

**Cause.** A debugger showed the loop waiting for a lock. It asks whether the run file is kept, and the write-ahead log's thread holds that file's lock over each write to it.
In that case those writes are slowed too, and the thread could take the lock again before the loop did.

**Fix.** The answer is kept beside the lock, and reading it waits for nothing. It costs nothing. Test: `the_loop_does_not_wait_for_a_write_to_the_run_file`.
