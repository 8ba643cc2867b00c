# `consume` committed lines that nobody had read, and repeated those that it had printed

**Found by** a review. A piped worker died before reading a byte, and the group's next member got none of 3,000 records. And on SIGTERM with a slow reader,
`consume --group` tried to finish its batch, was cut off after 10 s, and left 4,762 lines to be printed again.

**Cause.** A batch was committed whole, as soon as it was written.

**Fix.** It commits by hand, through the new `GroupMember::done_with`, as far as the pipe has been emptied. On a signal it stops between two lines, and commits up to
there. A plain `consume` stops likewise, with an exact checkpoint.

**Tests.** `lines_that_a_dead_reader_left_in_the_pipe_are_not_committed`, `a_member_that_is_terminated_within_a_batch_commits_just_what_it_printed` and
`a_reader_that_is_terminated_within_a_batch_ends_with_an_exact_checkpoint`.

**Cost.** A `poll` for each 4 KB written to a pipe, and up to 2 s when keys change hands while the pipe has lines.

**What is left.** A pipe cannot say what its reader has done with a line. Nor can lines be taken back from it. So when keys change hands and a live reader
is slower than those 2 s, the rest is committed: otherwise it would be printed twice.
