# A salvage named a file that it had not written

**How it showed.** On a full disk `tidelog salvage` said that `set-aside-P` had so many records, and succeeded. The file had none. Whoever kept only that file would lose them.

**Cause.** It printed the length of the log's tail, and only logged that there was no room.

**Fix.** It prints how many records it has written. If it had no room it says so, uploads every folder all the same, and fails.

**Test.** `a_salvage_says_that_a_tail_is_set_aside_only_if_it_had_room`, which fails if the tail's length is reported as before.

**Cost.** A script stops there until room is made. That is the time to do it, since a folder cannot be salvaged after the restore.
