# Members on one pipe tore each other's long lines, and committed them

**Found by** a review of bfbccf96. With two `consume --group` on one pipe and records of 6 kB, up to 284 of 1,500 never arrived whole. There was no fault.

**Cause.** A pipe keeps only 4 kB of a write together, and writers shared their lock.

**Fix.** A longer line [holds the lock alone](../../crates/tidelog/src/pipe.rs). A socket cannot be opened again, so there it is the kind of lock that belongs to a process.
A kill in mid-write would tear the next writer's line as well. So a long line waits until it fits in the pipe, which is enlarged if need be.

**Tests.** `members_that_share_a_pipe_or_a_socket_tear_no_long_line` and `a_member_that_is_killed_leaves_no_half_of_a_long_line_in_its_pipe`.

**A tester then found** that a member which was paused while it waited for room held that lock, and so the pipe's other members. It now waits without it. It keeps only a turn, which nobody honours beside an empty pipe:
`a_member_that_is_paused_while_it_waits_with_a_long_line_holds_up_no_other`. One that is paused in mid-line must still hold the others.

And the line that followed a killed member's half was joined to it, and committed. A long write now sets the sticky bit of its pipe or socket while it lasts, and whoever finds that set begins with a newline:
`no_line_is_joined_to_the_half_that_a_killed_member_has_left`. Only the output's owner can set it. A kill just before or after the write leaves an empty line.

Another tester saw, from reading, that an output which does not block ended `consume` in mid-line. It now waits: `a_long_line_is_written_whole_to_a_socket_that_does_not_block`.

A third filled the disk under a member's file, and the next member's first line was joined to the half that this left. `consume` now begins with a newline if its file does not end in one:
`no_line_is_joined_to_the_half_that_a_full_disk_has_left_in_a_file`. The half stays, since to cut the file back could take another writer's lines.

A reading of release 0.3.0 found that a member which was already running still joined its line to such a half, and committed it. It now looks before each write: `a_running_reader_joins_no_line_to_the_half_that_another_has_left_in_their_file`. Only a half that comes between that look and the write is missed.

**Cost.** Five more system calls for each write, and seven for a long one.

**Left.** A kill can still cut a line that its output cannot hold. A socket does not say whether a write will fit, and a pipe grows beyond 1 MB only for root:
`known_issue_a_member_that_is_killed_leaves_half_of_a_line_that_its_socket_cannot_hold`.

## Blank lines in a shared file

Members that appended to one file left a few blank lines in 300,000 on busy cores. A file grows a page at a time during a write, and a member that saw half a line for 50 ms ended it.
So it was a guess by timing. A writer that shared its core with 24 spinners gave one blank line in 87,000, and none in 91,000 with the fix. Eight members that met one real half line also all ended it.

| option | |
|---|---|
| Wait longer | It is the same guess |
| Lock the file for each write | A paused member would hold up all the others, and other programs take no lock |
| Write the newline at the half's offset, so that two are one | It could overwrite another program's first byte |
| **Wait for the inode's lock,** by setting the file's times | The kernel holds it through any program's write, and no paused process can. A half that is still the end afterwards is real |

Only the ending of a real half takes a lock. We nearly waited for that without a limit, which would have hung under `flock FILE tidelog consume >> FILE`.
The first test, of eight writers on one busy core, did not show the old fault: the one that looks must run while the one that writes does not. `a_write_that_is_under_way_is_not_taken_for_half_a_line` fails without the wait, and `only_one_member_ends_a_half_line` on the old code.
