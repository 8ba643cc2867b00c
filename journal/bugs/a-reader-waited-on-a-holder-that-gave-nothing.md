# A reader waited in silence on a holder that gave nothing

**Found by** a review, in three ways: the holder's disk hung while the reader caught up, the holder was a deposed leader that could not hear its successor, or it was
a follower with a full disk. Each answered pings, so the reader stayed for as long as the fault lasted.

**Cause.** A tail may rightly be quiet for ever, and nothing but a ping was ever asked.

**Fix.** A reader asks where a tail ends once it has been quiet for 2 s. Only a leader that a majority has confirmed answers that. If there is more, and the holder
sends nothing for another second, the reader goes to another. That needs nothing new of the nodes, and covers any cause.

**Test.** `a_reader_leaves_a_holder_that_answers_pings_and_has_nothing_of_the_tail`.

**Cost.** An idle reader makes a call every 2 s for each partition, and at most two a second in all. Each has a leader confirmed.

**What is left.** The tails are asked about in turn, so a reader of 100 idle partitions may take 50 s to find the one that is stuck.
Test: `known_issue_a_reader_of_many_idle_tails_is_slow_to_leave_such_a_holder`.
