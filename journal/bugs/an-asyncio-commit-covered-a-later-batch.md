# An asyncio commit covered a later batch

**Found by** an independent test of clients. It came with [letting another task commit](a-signal-could-not-stop-an-asyncio-reader.md), and was in no release.

**How it showed.** One task gathered records. Another wrote them out and committed, again and again. After a kill, 1,093 of 50,000 records had been committed and never written.

**Cause.** A commit's reach was fixed when its turn came. The read that the commit before had interrupted was ahead of it in the queue, and handed out a batch first.

**Fix.** No read ends from the call of `commit` or `leave` until that has. A read has one turn between two commits, so it is not starved.

**Not chosen.** Only reordering the queue leaves the gap in `wait_for(member.commit(), 5)`, which starts its coroutine a turn later. So both methods are plain functions that return a coroutine.

**Cost.** A task for each commit. One that is called and never awaited is made all the same.

**Tests.** `test_a_commit_covers_no_batch_that_another_task_gets_after_the_call` fails in both its forms without the fix. `test_one_commit_after_another_starves_no_read` guards the fix.

## Under `wait_for`

Another independent test put the read under `asyncio.wait_for`. On Python 3.10 and 3.11, 7 of 36 kills then skipped over 1,000 records. On 3.12, and with `asyncio.timeout`, none did.
Those versions run the read in a task of its own, whose caller goes on two turns of the loop later. A commit in between covers the batch.

No rule is right for every program. The coroutine under `wait_for` may return the batch, or pass it to the writer itself. A commit in the next turn must leave it out in the first case and cover it in the second, and the library sees the same calls.
A read that is given to `wait_for` directly could be told apart. These ways were weighed for it, and neither was built:

| option | why not |
|---|---|
| Other tasks' commits leave such a batch out for two turns | A task that is awaited directly hands it over after one. A commit would then miss what was written, and leaving would repeat it |
| A read is a future, and its batch is handed out by `result()` | It would be exact. But `create_task` needs a coroutine, so a read would have to be both, and be cancelled as both |

So the ambiguous commit is refused. The question was how to tell it:

| option | result |
|---|---|
| Note which task asked for a read, and refuse a third task's commit if the read ran in another | Not built. A helper under `wait_for` asks and reads in one task, so the bug's own test would still fail. It also refuses commits that are right |
| Refuse for two turns after the reading task has ended | Not built. The task that gets the batch resumes within those turns, and its own commit would be refused |
| Refuse while the reading task has ended and the caller of `wait_for` has not resumed | Chosen. It refuses exactly the ambiguous calls. It reads asyncio's private attributes, but only in 3.10 and 3.11, which no longer change |

`leave` and a reader's `checkpoint` had the same gap, and are refused alike.

**Cost.** Such a program now gets an occasional `RuntimeError` where it could have skipped a batch.

**Tests.** `test_a_commit_covers_no_batch_that_wait_for_has_yet_to_return` commits at each of four turns. `test_the_task_that_wait_for_has_returned_a_batch_to_may_commit_at_once` guards the fix.
