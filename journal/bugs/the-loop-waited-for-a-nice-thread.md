# The loop waited for a thread that had almost no priority

**Found by** an independent test, which repeated another's unexplained stall: after a wipe on starved cores, writes had waited 26 s, and health had taken 150. No record was lost.

**Cause.** The loop started each job for the object store itself, and `spawn_blocking` takes the pool's lock. The pool's threads take it too, also while they start another thread.
They were meant to run at `nice` 10, but that call is relative, so one that another had started ran at 19. Beside 40 spinners on four cores, such a thread held the lock while a loop stood for 9.3 s, and its peers called it down.
Eight of ten stacks of a waiting loop were in that lock. With every thread at 0, the loop was in a futex in 1 sample of 535, against 46 of 551.

| option | |
|---|---|
| Lower no thread | History would take the cores that writes need |
| Have a task of the runtime start the job | To spawn that task takes other locks of the same threads |
| **A thread at the loop's priority starts the jobs** | It costs one more wake for each job. It may still wait, but only history waits with it |

A priority now counts from the first thread's. `a_thread_that_a_lowered_one_starts_is_not_lowered_twice` tests that. The wait itself has no test, since it needs a thread to lose its core inside a library's lock.

**Our wrong guess** was to put such stalls down to starved cores, three times, and stop there. **What is left:** the lowered threads that write chunks share their queue's lock with the loop, but only for a push or a pop.
