# Ctrl-C still skipped a batch in Python

**Found by** a review: 322,445 of 3 million records on Python 3.10, and 85,430 with `next()` on 3.11.

**Cause.** A read marked its batch as taken and then freed its rows, which takes milliseconds. Python 3.10 looks for signals after every call, and later ones
after `next`. The exception then took the batch's place.

**Fix.** The rows are freed first. Taking a batch lets any signal strike, and then only sets a flag. The rest is done at the next call.

**Test.** `test_a_signal_while_a_batchs_rows_are_freed_takes_no_records`. **Cost.** None.

## The last microsecond

With 3.10, or with `next()`, the interpreter still looked for signals after our code had returned, and before the caller had the result. We had supposed that no library could tell.
But the batch is then freed while an exception is being raised, with the caller's frame still at the instruction that called us. So a batch now carries a *slip* that notices
this, and the reader offers it again. The slip is in Rust, since a `__del__` in Python would itself swallow Ctrl-C.

**Test.** `test_a_signal_between_a_reads_return_and_its_caller_takes_no_records`. **Cost.** A batch is a subclass of `list`, which pickles as a plain one.

## `leave()` in a signal handler

It raised `RuntimeError`, since the read that was waiting held the member. A read loses nothing by being cancelled. So a handler that needs the reader or member now takes it from
the call beneath, which begins again when the handler returns.

**Test.** `test_a_signal_handler_can_use_a_member_whose_read_is_waiting`. **Cost.** None.

**A second reader** only read this. A slip that is wrong offers a batch again, and loses none.
