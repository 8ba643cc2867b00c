# A slow member was given the same batch for ever

**Found by** a review. At 100 records a second a batch of a megabyte took over five minutes, so the member was expelled, committed nothing, and got it again.

**Cause.** A batch was whatever had been fetched.

**Fix.** The first batch has 16 records. Each later one is sized by the last one's pace, to take a tenth of `longest_processing`, and grows at most sixteenfold.

**Test.** `a_slow_member_gets_batches_that_it_can_finish_in_time`.

**What failed.** At first any batch could raise the limit sixteenfold. In the review's script six records that happened to be quick were followed by 26,930.
Now a batch earns at most sixteen times its own size: `a_small_batch_that_was_quick_does_not_make_the_next_one_huge`.

**Cost.** Three more batches before a fast member has whole pages. An application that takes over 30 s for any batch, however small, gets single records.
