# `consume` committed lines that nobody had read, and repeated those that it had printed

**Found by** a review. A piped worker died before reading a byte, and the group's next member got none of 3,000 records. And on SIGTERM with a slow reader,
`consume --group` tried to finish its batch, was cut off after 10 s, and left 4,762 lines to be printed again.

**Cause.** A batch was committed whole, as soon as it was written.

**Fix.** It commits by hand, through the new `GroupMember::done_with`, as far as the pipe has been emptied. On a signal it stops between two lines, and commits up to
there. A plain `consume` stops likewise, with an exact checkpoint.

**Tests.** `lines_that_a_dead_reader_left_in_the_pipe_are_not_committed`, `a_member_that_is_terminated_within_a_batch_commits_just_what_it_printed` and
`a_reader_that_is_terminated_within_a_batch_ends_with_an_exact_checkpoint`.

**Cost.** A `poll` for each 4 KB written to a pipe, and a wait for the pipe's reader when keys change hands, or at the end of `--until-end`. A parent
that waits for that exit before it reads now waits for ever, as it always did with more than a pipe holds.

**A second reader** lost all of a pipe's lines with a reader that was busy for some seconds and then died, since those 2 s applied whenever keys changed hands, and 10 s at the end.
Both now wait for the reader: `lines_that_a_busy_reader_has_yet_to_take_are_not_committed_at_the_end` and `..._when_keys_change_hands`. Three members with slow readers
printed each of 12,000 records once, on three pipes and on one.

## After a signal

A live reader got 2 s, and what it had left was then committed, since it would otherwise be printed twice. If it never took those lines, they were lost. The same went for a pipe with other writers.

We had supposed that lines cannot be taken back from a pipe. They can: Linux lets the writer open the other end through `/proc`, and `tee` shows what is there without taking it.
So a member now finds exactly which of its lines are unread, among any others. After a signal it takes them back in one read, returns the rest of a line that the reader has begun, and commits up to there.

**Tests.** `a_member_that_is_terminated_does_not_commit_what_a_live_reader_never_takes`, `a_reader_that_is_in_mid_line_at_a_signal_gets_whole_lines_and_none_is_repeated` and
`a_member_that_shares_its_pipe_commits_just_the_lines_that_were_taken`.

**Cost.** A copy of what is in the pipe. A parent that signals, waits for the exit and only then reads finds fewer lines, and the next member prints them. On a shared pipe, or one of another user,
nothing can be taken back: lines that are unread after 6 s are repeated and not lost, and it says so. A pipe still cannot say what its reader has done with a line that it took.

**A second reader** tore two committed lines at each try, with two members on one pipe. The pipe was full of the first one's lines, so the second waited for room, unseen. It wrote as soon as they
were taken back, ahead of the rest of the line that the reader had begun. A member now doubles its pipe at the signal, so that such a writer shows itself, and takes nothing back from a full one:
`a_writer_that_waits_for_room_does_not_get_into_the_middle_of_a_line`. If a full pipe cannot grow, its lines are repeated.

A writer that began in the moment of taking back could still tear a line. Our commands now hold a shared `flock` on the pipe while they write, and taking back needs it alone:
`a_member_that_begins_to_write_while_lines_are_taken_back_tears_none` and `a_member_writes_nothing_while_another_takes_lines_back`. It costs three system calls for each flush.
Other programs take no such lock, and nothing can be taken from a pipe's end alone: `known_issue_another_program_that_writes_while_lines_are_taken_back_tears_one`.

**The repeat on a shared pipe has no fix.** When the member must exit, a reader that will take its lines later looks like one that will die first. To commit them loses them in the second case, and not to repeats them in the first.
To take them back would take another writer's bytes too. `known_issue_lines_that_are_read_late_from_a_shared_pipe_are_printed_again` is expected to fail.

**Both of those cases have [since been fixed](consume-repeated-lines-behind-a-slow-reader.md),** by waiting, and their tests replaced.
