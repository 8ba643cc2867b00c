# A backlog with deadlines crossed a thin link twice

**Found by** an independent test of [leases](records-in-doubt-outlived-their-producer.md#leases). On a link of 256 kbit/s, `produce --deadline` missed a deadline that it had met before.

**How it showed.** 300 records of a kilobyte took 338 kB and 10.4 s without a deadline, and 548 kB and 17.7 s with one.

**Cause.** A leader refuses every batch until its producer has heard its time. The pool bounded what it risked only in a queue's first batch. If that was small, a backlog of any size followed it before the answer came.
And a queue whose question was not answered within half a second, as behind another's backlog, sent all its records unasked.

**Fix.** After a first batch that has no lease, or a large one whose lease is old, a queue numbers nothing until that is decided, or the leader has told its time. A question is repeated while other acks are coming. If it brings no time, one record is sent.

**Cost.** The batch behind such a one waits.
At first every batch after 3 s of quiet held the next until it was saved. An independent test found that on slow disks the next then missed its deadline.

**Tests.** `a_backlog_with_deadlines_crosses_a_thin_link_only_once` and `test_a_second_record_after_a_rest_does_not_wait_for_the_first`.

**Left.** What is on its way when a leader changes has the old one's lease, and is sent again.
