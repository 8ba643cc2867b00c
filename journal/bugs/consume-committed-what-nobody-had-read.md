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

**What is left.** A pipe cannot say what its reader has done with a line. Nor can lines be taken back from it. So after a signal, or on a pipe that others write to, a live reader
gets 2 s and the rest is then committed: otherwise it would be printed twice at every such stop. `known_issue_a_member_that_is_terminated_commits_what_a_live_reader_never_takes` shows it.

**A second reader** lost all of a pipe's lines with a reader that was busy for some seconds and then died, since those 2 s applied whenever keys changed hands, and 10 s at the end.
Both now wait for the reader: `lines_that_a_busy_reader_has_yet_to_take_are_not_committed_at_the_end` and `..._when_keys_change_hands`. Three members with slow readers
printed each of 12,000 records once, on three pipes and on one.
