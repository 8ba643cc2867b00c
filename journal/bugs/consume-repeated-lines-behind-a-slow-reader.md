# `consume --group` repeated lines behind a reader that was slow, or had ended

**Found by** a review of bfbccf96, in three ways, none with a fault. A worker that took 100 ms a line had its member expelled, and got 4,368 records twice. Three readers in a row that took 1,000 lines and exited all got the same ones.
With lines of 10 kB, SIGTERM left half a line, and 90 were printed again. Two known issues had the same root: another program could tear a line while lines were taken back, and a shared pipe's were repeated after 6 s.

**Cause.** It committed only between batches, and a batch could take minutes to write. A broken pipe, or the end of the signal's grace, left by a way that committed nothing.

**Fix.** [It commits what the reader has taken, while it waits for it to take the rest.](../../crates/tidelog/src/commands/consume/unread.rs) That holds within a batch, after a signal, and when a write fails.
`done_with` that covers more records shows that a member is not stuck.

Only waiting was tried first. But then a parent that signals, waits for the exit and only then reads would wait for ever, and many scripts do just that.
So lines are still taken back, but only where nobody can get in between. The member closes its own ends of the pipe for a moment, and the kernel hangs up only if there is no other writer.

**Tests.** `lines_are_committed_as_they_are_taken_from_a_batch_that_is_still_being_written`, `a_member_that_is_done_with_more_records_is_not_stuck_though_it_asks_for_none`, `what_a_reader_had_taken_when_it_ended_is_not_printed_again`,
`a_signal_beside_a_busy_reader_neither_tears_nor_repeats_long_lines`, `lines_that_are_read_late_from_a_shared_pipe_are_not_printed_again` and `nothing_is_taken_back_from_a_pipe_that_another_program_could_write_to`.

**Cost.** On a socket, a named pipe, or a pipe that any other process has open for writing, a member does not exit until its lines are read, its reader has gone, or a second signal comes. It says so.
