# A reader waited in silence on a holder that gave nothing

**Found by** a review, in three ways: the holder's disk hung while the reader caught up, the holder was a deposed leader that could not hear its successor, or it was
a follower with a full disk. Each answered pings, so the reader stayed for as long as the fault lasted.

**Cause.** A tail may rightly be quiet for ever, and nothing but a ping was ever asked.

**Fix.** A reader asks where a tail ends once it has been quiet for 2 s. Only a leader that a majority has confirmed answers that. If there is more, and the holder
sends nothing for another second, the reader goes to another. That needs nothing new of the nodes, and covers any cause.

**Test.** `a_reader_leaves_a_holder_that_answers_pings_and_has_nothing_of_the_tail`.

**Many tails.** At first a reader asked about two a second, so one of 100 idle partitions could take 50 s to find the one that was stuck. To ask about one tail for each holder would not do,
since only a tail that has more shows the holder up. It now asks about a quarter of them every half second. After a round with answers missing it asks only twice as many as were answered, and works up again.
Test: `a_reader_of_many_idle_tails_soon_leaves_such_a_holder`, which was expected to fail at 6 s and now allows 5.

**Cost.** An idle reader makes a call every 2 s for each partition, and each has a leader confirmed. With 256 idle partitions that is 128 calls a second, where it was two. A partition with steady writes costs none.
A second reader ran 1,000 idle readers of 256 partitions against three nodes, once, with debug builds, all on six shared cores. The nodes used 1.2 cores where they had used 0.8.
Another stream's writes took 46 ms at the median and 388 at worst, where they had taken 25 and 72. The slowing down has no test.
