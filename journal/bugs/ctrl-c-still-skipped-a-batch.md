# Ctrl-C still skipped a batch in Python

**Found by** a review: 322,445 of 3 million records on Python 3.10, and 85,430 with `next()` on 3.11.

**Cause.** A read marked its batch as taken and then freed its rows, which takes milliseconds. Python 3.10 looks for signals after every call, and later ones
after `next`. The exception then took the batch's place.

**Fix.** The rows are freed first. Taking a batch lets any signal strike, and then only sets a flag. The rest is done at the next call.

**Test.** `test_a_signal_while_a_batchs_rows_are_freed_takes_no_records`. **Cost.** None.

**What is left.** With 3.10, or with `next()`, under a microsecond remains. The interpreter then looks for signals after our code has returned and before the
caller has stored the result, which no library can tell from a signal that came just after. `read()` and `for` on 3.11 and later have no such moment.
