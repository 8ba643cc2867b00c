# A name broke `/metrics`, and an unread log froze the node

**A line break in a Kafka group's name** went into a label as it was, and Prometheus took the leader for down. It is now escaped. Test: `a_name_cannot_end_its_label_or_its_line`.

**Standard error was a pipe that nobody read.** The node's loop wrote its own log lines, so once the pipe was full it stood still, and ignored SIGTERM. A node's lines now go through a queue of 4 MiB
to a thread (`tidelog/src/log_queue.rs`). What finds the queue full is dropped, and the log later says how many lines. A panic's report and the last error go the same way, and are given a second.
Test: `a_log_that_nobody_reads_holds_nothing_up`.

The cost is that a node that is killed can lose its last few lines.

**A second reader** ran both again, and read the escaping for quotes and backslashes, and the queue for a way to block or to feed itself. It found nothing.
