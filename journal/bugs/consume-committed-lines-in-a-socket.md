# `consume --group` committed lines that waited in a socket

**Found by** a review of bfbccf96. Node gives a child a socket pair for a pipe. A worker died without reading a byte, and all 3,000 records were gone from the group.

**Cause.** Anything but a FIFO was taken to have nothing waiting.

**Fix.** It asks the socket for its send queue. That counts memory, which is more than the bytes, so it errs towards a repeat. The queue is emptied when the reader goes, so nothing more counts as read from then on.

**Test.** `lines_that_a_dead_reader_left_in_a_socket_are_not_committed`.

**Cost.** When a socket's reader dies, some lines that it had read are printed again. After a signal, a member waits for that reader. Over TCP it can know only what the other machine has received.

**A second tester** found that this fix kept a member from ever leaving a socket that another writer kept busy. It now adds up the falls of the queue, and what it had written has gone once they pass what was waiting:
`a_member_leaves_though_another_writer_never_lets_its_socket_be_empty`.
That did not mend the tester's own case, since another member fills all room as soon as it is made. So a member that waits for its reader also takes the writers' lock, and the others wait until the socket is empty:
`a_member_that_leaves_keeps_others_from_filling_its_socket`.
