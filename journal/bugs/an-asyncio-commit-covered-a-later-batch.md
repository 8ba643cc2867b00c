# An asyncio commit covered a later batch

**Found by** an independent test of clients. It came with [letting another task commit](a-signal-could-not-stop-an-asyncio-reader.md), and was in no release.

**How it showed.** One task gathered records. Another wrote them out and committed, again and again. After a kill, 1,093 of 50,000 records had been committed and never written.

**Cause.** A commit's reach was fixed when its turn came. The read that the commit before had interrupted was ahead of it in the queue, and handed out a batch first.

**Fix.** No read ends from the call of `commit` or `leave` until that has. A read has one turn between two commits, so it is not starved.

**Not chosen.** Only reordering the queue leaves the gap in `wait_for(member.commit(), 5)`, which starts its coroutine a turn later. So both methods are plain functions that return a coroutine.

**Cost.** A task for each commit. One that is called and never awaited is made all the same.

**Tests.** `test_a_commit_covers_no_batch_that_another_task_gets_after_the_call` fails in both its forms without the fix. `test_one_commit_after_another_starves_no_read` guards the fix.
